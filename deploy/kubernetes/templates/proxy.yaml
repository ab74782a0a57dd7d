{{- if .Values.proxy.enabled }}
{{- $name := printf "%s-proxy" .Release.Name -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
spec:
  type: {{ .Values.service.type }}
  selector: {app: {{ $name }}}
  ports:
    - {name: http, port: 8080, targetPort: http}
{{- include "baton.deployment" (dict
  "root" . "name" $name "labels" (dict "app" $name) "image" .Values.image "values" .Values.proxy
  "args" (list "proxy" (printf "http://%s-gateways:8080" .Release.Name) "--http=0.0.0.0:8080" "--metrics=0.0.0.0:2810")
  "ports" (dict "http" 8080 "metrics" 2810) "probed" "http") }}
{{- end }}
