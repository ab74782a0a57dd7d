{{/* The definitions below take a process:
  root      the chart's context
  name      the name of its Deployment or StatefulSet
  labels    the labels that select its pods
  image     its image
  args      its command and flags
  values    its section of the values
  ports     its ports by name
  probed    the name of the port that has its probes
  scratch   the folders that it writes to, by the name of their volume
  node      whether it is a stage or a gateway
*/}}

{{- define "baton.deployment" }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .name }}
spec:
  {{- if hasKey .values "replicas" }}
  replicas: {{ .values.replicas }}
  {{- end }}
  minReadySeconds: {{ .minReadySeconds | default 0 }}
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  selector:
    matchLabels: {{ toJson .labels }}
  template:
    metadata:
      labels: {{ toJson .labels }}
    spec:
      # A stage may outstay --drain-timeout, to deliver what it has computed.
      terminationGracePeriodSeconds: {{ add .root.Values.drainSeconds 60 }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {{ toJson .labels }}}
          matchLabelKeys: [pod-template-hash]
      # A second constraint, for zones, would switch off the first on nodes that have no zone.
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: topology.kubernetes.io/zone
                labelSelector: {matchLabels: {{ toJson .labels }}}
                matchLabelKeys: [pod-template-hash]
      {{- $drain := printf "--drain-timeout=%ds" (int .root.Values.drainSeconds) }}
      {{- include "baton.pod" (set . "args" (append .args $drain)) | nindent 6 }}
{{- include "baton.budget" . }}
  {{- if eq (first .args) "gateway" }}
  # A cordoned gateway is not ready, and must not block its node's drain.
  unhealthyPodEvictionPolicy: AlwaysAllow
  {{- end }}
{{- end }}

{{- define "baton.budget" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ toJson .labels }}
{{- end }}

{{- define "baton.pod" -}}
{{ include "baton.podSettings" .values }}
containers:
  - name: baton
    image: {{ quote .image }}
    args:
      {{- range .args }}
      - {{ quote . }}
      {{- end }}
      {{- range $flag, $value := .values.flags }}
      {{- if has $flag (list "listen" "peer-listen" "peers" "http" "metrics" "name" "stage" "stages" "drain-timeout") }}
        {{- fail (printf "remove %s from the flags of %s: the chart sets it" $flag $.name) }}
      {{- end }}
      {{- /* toString would write a million as 1e+06. */}}
      - {{ printf "--%s=%s" $flag (kindIs "string" $value | ternary $value (toJson $value)) | quote }}
      {{- end }}
    # These are variables so that "kubectl exec" can run baton's other commands with them.
    env:
      - {name: BATON_KEY, value: /etc/baton/key}
      {{- if .node }}
      - {name: BATON_DIRECTORY, value: {{ include "baton.members" .root | quote }}}
      - {name: BATON_LISTEN, value: "0.0.0.0:7000"}
      - {name: BATON_ADVERTISE, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
      - {name: BATON_HOST, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
      # Kubernetes 1.35 copies this label from the node to the pod.
      - {name: BATON_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
      {{- end }}
      {{- range .values.env }}
      - {{ toJson . }}
      {{- end }}
    ports:
      {{- range $name, $port := .ports }}
      - {name: {{ $name }}, containerPort: {{ $port }}}
      {{- end }}
    # /livez passes while an engine loads and warms up. The port has 5 minutes to open.
    startupProbe: {httpGet: {path: /livez, port: {{ .probed }}}, periodSeconds: 2, timeoutSeconds: 5, failureThreshold: 150}
    livenessProbe: {httpGet: {path: /livez, port: {{ .probed }}}, timeoutSeconds: 5}
    readinessProbe: {httpGet: {path: /readyz, port: {{ .probed }}}, periodSeconds: 2}
    {{- if .ports.http }}
    # A draining process refuses new requests, so it waits until the service sends it none.
    lifecycle: {preStop: {sleep: {seconds: 5}}}
    {{- end }}
    resources: {{ toJson .values.resources }}
    {{ include "baton.confinement" . }}
    volumeMounts:
      - {name: secrets, mountPath: /etc/baton, readOnly: true}
      {{- range $name, $path := .scratch }}
      - {name: {{ $name }}, mountPath: {{ $path }}}
      {{- end }}
      {{- range .values.volumeMounts }}
      - {{ toJson . }}
      {{- end }}
volumes:
  - {name: secrets, secret: {secretName: {{ quote .root.Values.secret }}, defaultMode: 0440}}
  {{- range $name, $_ := .scratch }}
  - {name: {{ $name }}, emptyDir: {}}
  {{- end }}
  {{- range .values.volumes }}
  - {{ toJson . }}
  {{- end }}
{{- end }}

{{/* This one takes a section of the values. */}}
{{- define "baton.podSettings" -}}
automountServiceAccountToken: false
# Their variables would start with BATON_, as baton's own do.
enableServiceLinks: false
securityContext: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532, seccompProfile: {type: RuntimeDefault}}
{{- with .pod }}
{{ toYaml . }}
{{- end }}
{{- end }}

{{- define "baton.confinement" -}}
securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
{{- end }}

{{/* This one takes the chart's context. */}}
{{- define "baton.members" }}
{{- $members := list }}
{{- range until (int .Values.directory.replicas) }}
{{- $members = append $members (printf "%[1]s-directory-%[2]d.%[1]s-directory:2379" $.Release.Name .) }}
{{- end }}
{{- join "," $members }}
{{- end }}
