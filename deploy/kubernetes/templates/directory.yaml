{{- $name := printf "%s-directory" .Release.Name }}
{{- $values := deepCopy .Values.directory }}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace $name }}
  {{- /* Kubernetes would stop members before the rest had dropped them, which can cost the quorum. */}}
  {{- if ne (int .spec.replicas) (int $values.replicas) }}
    {{- fail (printf "the directory has %d members, and directory.replicas must stay at that" (int .spec.replicas)) }}
  {{- end }}
{{- end }}
{{- $peers := list }}
{{- range until (int $values.replicas) }}
  {{- $peers = append $peers (printf "%[1]s-%[2]d=%[1]s-%[2]d.%[1]s:2380" $name .) }}
{{- end }}
{{- $_ := set $values "env" (append ($values.env | default list) (fromYaml "{name: BATON_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}")) }}
{{- $_ := set $values "volumeMounts" (append ($values.volumeMounts | default list) (dict "name" "data" "mountPath" "/var/lib/baton")) }}
{{- $member := dict
  "root" . "name" $name "labels" (dict "app" $name) "image" .Values.image "values" $values
  "args" (list "directory" "--data-dir=/var/lib/baton" "--listen=0.0.0.0:2379" "--peer-listen=0.0.0.0:2380" "--metrics=0.0.0.0:2381"
    (printf "--peers=%s" (join "," $peers)))
  "ports" (dict "metrics" 2381) "probed" "metrics" -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
spec:
  clusterIP: None
  # No member is ready until it has found the others.
  publishNotReadyAddresses: true
  selector: {app: {{ $name }}}
  ports:
    - {name: clients, port: 2379}
    - {name: peers, port: 2380}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
spec:
  replicas: {{ $values.replicas }}
  serviceName: {{ $name }}
  podManagementPolicy: Parallel
  # A new pod has a new address, and CoreDNS may give out the old one for 30 s.
  minReadySeconds: 35
  selector:
    matchLabels: {app: {{ $name }}}
  template:
    metadata:
      labels: {app: {{ $name }}}
    spec:
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {app: {{ $name }}}}
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: topology.kubernetes.io/zone
                labelSelector: {matchLabels: {app: {{ $name }}}}
      {{- include "baton.pod" $member | nindent 6 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $values.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ $values.storage }}}
{{- include "baton.budget" $member }}
