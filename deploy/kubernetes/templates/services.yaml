{{- $chosen := .Values.service.model }}
{{- $mustChoose := or $chosen (gt (len .Values.models) 1) }}
{{- if and $mustChoose (not (hasKey .Values.models $chosen)) }}
  {{- fail (printf "a gateway serves one model, so set service.model to one of: %s" (keys .Values.models | sortAlpha | join ", ")) }}
{{- end -}}
# Put your ingress in front of this service. docs/guides/deploy.md says what it must do.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  type: {{ .Values.service.type }}
  selector:
    app: {{ .Release.Name }}-gateway
    {{- with $chosen }}
    pipeline: {{ $.Release.Name }}-{{ . }}
    {{- end }}
  ports:
    - {name: http, port: 8080, targetPort: http}
---
# This name has an address for each gateway of every model, which is what "baton proxy" wants.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-gateways
spec:
  clusterIP: None
  selector: {app: {{ .Release.Name }}-gateway}
  ports:
    - {name: http, port: 8080, targetPort: http}
