# Scales every stage by the replicas that demand needs. The cluster must offer that figure as an
# external metric. For prometheus-adapter, the entry under externalRules is:
#
#   - seriesQuery: baton_gateway_replicas_needed
#     resources: {overrides: {namespace: {resource: namespace}}}
#     metricsQuery: sum(<<.Series>>{<<.LabelMatchers>>})
apiVersion: v1
kind: List
items:
  - apiVersion: autoscaling/v2
    kind: HorizontalPodAutoscaler
    metadata: {name: baton-stage-0}
    spec:
      scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: baton-stage-0}
      minReplicas: &least 3
      maxReplicas: &most 40
      metrics: &metrics
        - type: External
          external:
            metric: {name: baton_gateway_replicas_needed}
            # Each replica gets two thirds of what it can carry, so a third of them may be lost.
            target: {type: AverageValue, averageValue: 667m}

  - apiVersion: autoscaling/v2
    kind: HorizontalPodAutoscaler
    metadata: {name: baton-stage-1}
    spec:
      scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: baton-stage-1}
      minReplicas: *least
      maxReplicas: *most
      metrics: *metrics

  - apiVersion: autoscaling/v2
    kind: HorizontalPodAutoscaler
    metadata: {name: baton-stage-2}
    spec:
      scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: baton-stage-2}
      minReplicas: *least
      maxReplicas: *most
      metrics: *metrics

  - apiVersion: autoscaling/v2
    kind: HorizontalPodAutoscaler
    metadata: {name: baton-stage-3}
    spec:
      scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: baton-stage-3}
      minReplicas: *least
      maxReplicas: *most
      metrics: *metrics
