# One deployment for each stage. They differ only in the label "stage", so the later ones refer to the first.
# With examples/autoscaling.yaml, remove the lines that set replicas.
apiVersion: v1
kind: List
items:
  - apiVersion: apps/v1
    kind: Deployment
    metadata: {name: baton-stage-0}
    spec:
      replicas: 3
      strategy: &strategy
        rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
      selector: {matchLabels: {app: baton-stage, stage: "0"}}
      template:
        metadata: {labels: {app: baton-stage, stage: "0"}}
        spec: &pod
          automountServiceAccountToken: false
          enableServiceLinks: false
          # Longer than --drain-timeout.
          terminationGracePeriodSeconds: 960
          securityContext: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532, seccompProfile: {type: RuntimeDefault}}
          topologySpreadConstraints:
            - maxSkew: 1
              topologyKey: kubernetes.io/hostname
              whenUnsatisfiable: ScheduleAnyway
              labelSelector: {matchLabels: {app: baton-stage}}
              matchLabelKeys: [stage, pod-template-hash]
          containers:
            - name: baton
              image: baton
              args: [stage, "--metrics=0.0.0.0:2810"]
              envFrom:
                - configMapRef: {name: baton}
              env:
                - {name: BATON_STAGE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['stage']"}}}
                - {name: BATON_ADVERTISE, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
                - {name: BATON_HOST, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
                # This is empty unless the cluster copies its nodes' topology labels to pods.
                - {name: BATON_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
              ports:
                - {name: metrics, containerPort: 2810}
              # /livez passes while the engine loads and warms up. The port has 5 minutes to open.
              startupProbe: {httpGet: {path: /livez, port: metrics}, periodSeconds: 2, timeoutSeconds: 5, failureThreshold: 150}
              livenessProbe: {httpGet: {path: /livez, port: metrics}, timeoutSeconds: 5}
              readinessProbe: {httpGet: {path: /readyz, port: metrics}, periodSeconds: 2}
              # --memory follows the limit. CPU has none, since a throttled stage looks frozen.
              # The kubelet cannot see the store's file, so the pod asks for its most: four times --memory.
              resources:
                requests: {cpu: "1", memory: 6Gi, ephemeral-storage: 15Gi}
                limits: {memory: 6Gi}
              securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
              volumeMounts:
                - {name: secrets, mountPath: /etc/baton, readOnly: true}
                - {name: store, mountPath: /var/tmp}
          volumes:
            - {name: store, emptyDir: {}}
            - {name: secrets, secret: {secretName: baton, defaultMode: 0440}}

  - apiVersion: apps/v1
    kind: Deployment
    metadata: {name: baton-stage-1}
    spec:
      replicas: 3
      strategy: *strategy
      selector: {matchLabels: {app: baton-stage, stage: "1"}}
      template:
        metadata: {labels: {app: baton-stage, stage: "1"}}
        spec: *pod

  - apiVersion: apps/v1
    kind: Deployment
    metadata: {name: baton-stage-2}
    spec:
      replicas: 3
      strategy: *strategy
      selector: {matchLabels: {app: baton-stage, stage: "2"}}
      template:
        metadata: {labels: {app: baton-stage, stage: "2"}}
        spec: *pod

  - apiVersion: apps/v1
    kind: Deployment
    metadata: {name: baton-stage-3}
    spec:
      replicas: 3
      strategy: *strategy
      selector: {matchLabels: {app: baton-stage, stage: "3"}}
      template:
        metadata: {labels: {app: baton-stage, stage: "3"}}
        spec: *pod

  - apiVersion: policy/v1
    kind: PodDisruptionBudget
    metadata: {name: baton-stage}
    spec:
      maxUnavailable: 1
      selector: {matchLabels: {app: baton-stage}}
