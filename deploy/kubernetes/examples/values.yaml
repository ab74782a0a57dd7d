# Two models behind the proxy, with everything turned on.
models:
  fake:
    stages: 4
  llama:
    stages: 2
    image: baton-llama
    engine: python3 -m baton_llama /weights/llama
    gateway:
      volumes: &volumes [{name: weights, persistentVolumeClaim: {claimName: weights}}]
      volumeMounts: &mounts [{name: weights, mountPath: /weights, readOnly: true}]
    stage:
      volumes: *volumes
      volumeMounts: *mounts
      flags: {memory: 8GiB}
      resources:
        requests: {cpu: "8", memory: 32Gi, ephemeral-storage: 32Gi}
        limits: {memory: 32Gi}
      pod:
        nodeSelector: {pool: inference}
service: {model: llama}
proxy: {enabled: true}
autoscaling: {enabled: true}
monitoring: {enabled: true}
