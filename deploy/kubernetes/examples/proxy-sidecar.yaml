# An application whose stock OpenAI SDK survives the loss of a gateway, through "baton proxy" beside it.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: my-application
spec:
  selector:
    matchLabels: {app: my-application}
  template:
    metadata:
      labels: {app: my-application}
    spec:
      enableServiceLinks: false
      initContainers:
        # As a sidecar, it starts before the application and stops after it.
        - name: baton
          image: baton
          restartPolicy: Always
          args: [proxy, "--http=127.0.0.1:8000", "http://baton-gateways:8080"]
          resources:
            requests: {cpu: 100m, memory: 64Mi}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
      containers:
        - name: application
          image: my-application
          env:
            - {name: OPENAI_BASE_URL, value: "http://127.0.0.1:8000/v1"}
            - {name: OPENAI_API_KEY, valueFrom: {secretKeyRef: {name: my-application, key: api-key}}}
