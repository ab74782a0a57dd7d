{{- if .Values.monitoring.enabled }}
{{- $ports := dict "directory" "metrics" "gateway" "http" "stage" "metrics" }}
{{- if .Values.proxy.enabled }}
  {{- $_ := set $ports "proxy" "metrics" }}
{{- end }}
{{- range $role, $port := $ports }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{ toJson $.Values.monitoring.labels }}
spec:
  selector:
    matchLabels: {app: {{ $.Release.Name }}-{{ $role }}}
  # The autoscalers tell models apart by this label, and the alerts know processes by their job.
  podTargetLabels: [pipeline]
  podMetricsEndpoints:
    - port: {{ $port }}
      interval: 15s
      authorization:
        credentials: {name: {{ quote $.Values.secret }}, key: token}
      relabelings:
        - {action: replace, targetLabel: job, replacement: baton-{{ $role }}}
{{- end }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  {{- .Files.Get "alerts.yml" | nindent 2 }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-dashboard
  labels: {grafana_dashboard: "1"}
data:
  baton.json: {{ .Files.Get "dashboard.json" | toJson }}
{{- end }}
