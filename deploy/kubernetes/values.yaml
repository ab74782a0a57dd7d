# An image built from the Dockerfile beside this file.
image: baton
# A Secret of yours, with "key" from baton keygen, "api-keys", and for monitoring "token" from baton token, without its newline.
secret: baton

# Each entry gets its own gateways and stages. examples/values.yaml has two.
#   NAME:
#     stages:          the depth of the pipeline, and the only value that is required
#     engine:          the command for --engine; without it, --model is NAME, or flags.model
#     image:           an image that has that engine
#     flags:           flags for its stages and gateways, such as {tls: true}
#     stage, gateway:  where they differ from the two sections below
models: {}

# The service that has the release's name leads to the gateways of one model.
service:
  type: ClusterIP
  # Which entry of models that is, if there are several.
  model: ""

# How long a stage, gateway or proxy may take to finish its work when its pod ends.
drainSeconds: 900

# Each of the next four sections also takes:
#   flags:                       flags of its command, such as {log-format: json}
#   env, volumes, volumeMounts:  as in Kubernetes
#   pod:                         nodeSelector, tolerations, imagePullSecrets, priorityClassName, runtimeClassName, serviceAccountName
# Set no limit on CPU, since a throttled process looks frozen.
stage:
  replicas: 3
  # --memory is 60% of the limit. The kubelet cannot see the store's file, so ask for its most: four times --memory.
  resources:
    requests: {cpu: "1", memory: 6Gi, ephemeral-storage: 15Gi}
    limits: {memory: 6Gi}

gateway:
  replicas: 3
  # The disk is for --history-size, and the live page's past.
  # The limit sets its room for log-probabilities, which would otherwise go by the node's memory. Keep it at twice the request.
  resources:
    requests: {cpu: "1", memory: 2Gi, ephemeral-storage: 5Gi}
    limits: {memory: 4Gi}

# The service RELEASE-proxy serves every model, and resumes the requests of a gateway that dies.
proxy:
  # It is off because it adds a hop, and its own death cuts requests. Turn it on for several models,
  # or if applications cannot have one beside them as in examples/proxy-sidecar.yaml. See journal/helm-chart.md.
  enabled: false
  replicas: 2
  resources:
    requests: {cpu: "1", memory: 1Gi}

directory:
  # 3 members survive one loss, and 5 two. This and the storage cannot change after the install.
  replicas: 3
  storage: 4Gi
  storageClassName: ""
  resources:
    requests: {cpu: 500m, memory: 512Mi}

# Scales each stage of a model by its own demand, in place of stage.replicas. Turn it on once the cluster offers
# that demand as an external metric. For prometheus-adapter, the entry under externalRules is:
#   - seriesQuery: baton_gateway_holders_needed
#     resources: {overrides: {namespace: {resource: namespace}}}
#     metricsQuery: sum(<<.Series>>{<<.LabelMatchers>>})
# Then undo an upgrade with another upgrade, since "helm rollback" asks for the replicas of that time.
autoscaling:
  enabled: false
  minReplicas: 3
  maxReplicas: 40

# Scraping, the alerts, and a ConfigMap for Grafana's dashboard sidecar. Turn it on if the cluster has the Prometheus Operator.
monitoring:
  enabled: false
  # The labels by which your Prometheus picks its monitors and rules.
  labels: {}
