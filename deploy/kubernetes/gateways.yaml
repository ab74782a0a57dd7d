# Put your ingress in front of this service. docs/guides/deploy.md says what it must do.
apiVersion: v1
kind: Service
metadata:
  name: baton
spec:
  selector: {app: baton-gateway}
  ports:
    - {name: http, port: 8080, targetPort: http}
---
# This name has an address for each gateway, which is what "baton proxy" wants.
apiVersion: v1
kind: Service
metadata:
  name: baton-gateways
spec:
  clusterIP: None
  selector: {app: baton-gateway}
  ports:
    - {name: http, port: 8080, targetPort: http}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: baton-gateway
spec:
  replicas: 3
  # A proxy learns of a new pod by name, and CoreDNS may leave it out for 30 s.
  minReadySeconds: 35
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  selector:
    matchLabels: {app: baton-gateway}
  template:
    metadata:
      labels: {app: baton-gateway}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # Longer than --drain-timeout.
      terminationGracePeriodSeconds: 960
      securityContext: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532, seccompProfile: {type: RuntimeDefault}}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: baton-gateway}
          matchLabelKeys: [pod-template-hash]
      containers:
        - name: baton
          image: baton
          args: [gateway, "--http=0.0.0.0:8080", --api-keys=/etc/baton/api-keys, --history=/var/lib/baton]
          envFrom:
            - configMapRef: {name: baton}
          env:
            - {name: BATON_ADVERTISE, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: BATON_HOST, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            # This is empty unless the cluster copies its nodes' topology labels to pods.
            - {name: BATON_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          ports:
            - {name: http, containerPort: 8080}
          # /livez passes while the engine starts. The port has 5 minutes to open.
          startupProbe: {httpGet: {path: /livez, port: http}, periodSeconds: 2, timeoutSeconds: 5, failureThreshold: 150}
          livenessProbe: {httpGet: {path: /livez, port: http}, timeoutSeconds: 5}
          readinessProbe: {httpGet: {path: /readyz, port: http}, periodSeconds: 2}
          # A draining gateway refuses new requests, so it waits until the service sends it none.
          lifecycle: {preStop: {sleep: {seconds: 5}}}
          # The disk is for --history-size, and the live page's past.
          resources:
            requests: {cpu: "1", memory: 2Gi, ephemeral-storage: 5Gi}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: secrets, mountPath: /etc/baton, readOnly: true}
            - {name: history, mountPath: /var/lib/baton}
      volumes:
        - {name: secrets, secret: {secretName: baton, defaultMode: 0440}}
        # The history for "baton trace" ends with the pod. A shared volume would keep it.
        - {name: history, emptyDir: {}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: baton-gateway
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: baton-gateway}
