{{- range $name, $model := .Values.models }}
  {{- $pipeline := printf "%s-%s" $.Release.Name $name }}
  {{- $image := $model.image | default $.Values.image }}
  {{- $depth := printf "--stages=%d" (int $model.stages) }}
  {{- with lookup "apps/v1" "Deployment" $.Release.Namespace (printf "%s-gateway" $pipeline) }}
    {{- if not (has $depth (first .spec.template.spec.containers).args) }}
      {{- fail (printf "models.%s.stages cannot change while it serves, since old and new pods could not work together. Add another entry beside it" $name) }}
    {{- end }}
  {{- end }}
  {{- $flags := mergeOverwrite (pick $model "engine" | default (dict "model" $name)) ($model.flags | default dict) }}

  {{- /* A proxy learns of a new gateway by name, and CoreDNS may leave it out for 30 s. Hence minReadySeconds. */}}
  {{- include "baton.deployment" (dict
    "root" $ "node" true "image" $image "minReadySeconds" 35
    "name" (printf "%s-gateway" $pipeline)
    "labels" (dict "app" (printf "%s-gateway" $.Release.Name) "pipeline" $pipeline)
    "args" (list "gateway" $depth "--http=0.0.0.0:8080" "--api-keys=/etc/baton/api-keys" "--history=/var/lib/baton")
    "values" (mergeOverwrite (deepCopy $.Values.gateway) (dict "flags" (deepCopy $flags)) ($model.gateway | default dict))
    "ports" (dict "http" 8080) "probed" "http"
    "scratch" (dict "history" "/var/lib/baton" "tmp" "/tmp")) }}

  {{- range $stage := until (int $model.stages) }}
    {{- $deployment := printf "%s-stage-%d" $pipeline $stage }}
    {{- $values := mergeOverwrite (deepCopy $.Values.stage) (dict "flags" (deepCopy $flags)) ($model.stage | default dict) }}
    {{- if $.Values.autoscaling.enabled }}
      {{- /* A running Deployment that loses its count falls to one replica, so it keeps the count that it has. */}}
      {{- $running := lookup "apps/v1" "Deployment" $.Release.Namespace $deployment }}
      {{- $values = merge (omit $values "replicas") (pick ($running.spec | default dict) "replicas") }}
    {{- end }}
    {{- include "baton.deployment" (dict
      "root" $ "node" true "image" $image "name" $deployment "values" $values
      "labels" (dict "app" (printf "%s-stage" $.Release.Name) "pipeline" $pipeline "stage" (toString $stage))
      "args" (list "stage" (printf "--stage=%d" $stage) $depth "--metrics=0.0.0.0:2810")
      "ports" (dict "metrics" 2810) "probed" "metrics"
      "scratch" (dict "store" "/var/tmp" "tmp" "/tmp")) }}
  {{- end }}
{{- else }}
  {{- fail "models is empty. To try the built-in model, add --set models.fake.stages=4" }}
{{- end }}
