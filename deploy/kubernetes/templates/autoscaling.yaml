{{- if .Values.autoscaling.enabled }}
{{- range $name, $model := .Values.models }}
{{- $pipeline := printf "%s-%s" $.Release.Name $name }}
{{- range until (int $model.stages) }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $pipeline }}-stage-{{ . }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ $pipeline }}-stage-{{ . }}}
  minReplicas: {{ $.Values.autoscaling.minReplicas }}
  maxReplicas: {{ $.Values.autoscaling.maxReplicas }}
  metrics:
    - type: External
      external:
        metric:
          name: baton_gateway_holders_needed
          selector: {matchLabels: {pipeline: {{ $pipeline }}, stage: "{{ . }}"}}
        # The figure already has room for the loss of a machine or a zone.
        target: {type: AverageValue, averageValue: "1"}
{{- end }}
{{- end }}
{{- end }}
