apiVersion: v1
kind: Service
metadata:
  name: baton-directory
spec:
  clusterIP: None
  # No member is ready until it has found the others.
  publishNotReadyAddresses: true
  selector: {app: baton-directory}
  ports:
    - {name: clients, port: 2379}
    - {name: peers, port: 2380}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: baton-directory
spec:
  # Change this only together with --peers, as docs/guides/repair-directory.md says.
  replicas: 3
  serviceName: baton-directory
  podManagementPolicy: Parallel
  # A new pod has a new address, and CoreDNS may give out the old one for 30 s.
  minReadySeconds: 35
  selector:
    matchLabels: {app: baton-directory}
  template:
    metadata:
      labels: {app: baton-directory}
    spec:
      automountServiceAccountToken: false
      # Their variables would start with BATON_, as baton's own do.
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532, seccompProfile: {type: RuntimeDefault}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: baton-directory}
      containers:
        - name: baton
          image: baton
          args:
            - directory
            - --key=/etc/baton/key
            - --data-dir=/var/lib/baton
            - --listen=0.0.0.0:2379
            - --peer-listen=0.0.0.0:2380
            - --metrics=0.0.0.0:2381
            - --peers=baton-directory-0=baton-directory-0.baton-directory:2380,baton-directory-1=baton-directory-1.baton-directory:2380,baton-directory-2=baton-directory-2.baton-directory:2380
          env:
            - {name: BATON_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports:
            - {name: metrics, containerPort: 2381}
          startupProbe: {httpGet: {path: /livez, port: metrics}, periodSeconds: 2, timeoutSeconds: 5, failureThreshold: 150}
          livenessProbe: {httpGet: {path: /livez, port: metrics}, timeoutSeconds: 5}
          readinessProbe: {httpGet: {path: /readyz, port: metrics}, periodSeconds: 2}
          # There is no limit on CPU, since a throttled member would hold up every lease.
          resources:
            requests: {cpu: 500m, memory: 512Mi}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: secrets, mountPath: /etc/baton, readOnly: true}
            - {name: data, mountPath: /var/lib/baton}
      volumes:
        - {name: secrets, secret: {secretName: baton, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 4Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: baton-directory
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: baton-directory}
