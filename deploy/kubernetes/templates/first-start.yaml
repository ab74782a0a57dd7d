# New members cannot tell a first start from the loss of their volumes. A flag would stay in their pods, so a hook tells them.
{{- /*
An install that has failed is tried again as an upgrade. Helm keeps a release's last good revision, so it is such a try
if all that it keeps have failed. No other upgrade may give the word, since old nodes may then still hold names.
*/}}
{{- $statuses := list }}
{{- range $revision := untilStep (sub .Release.Revision 1 | int) 0 -1 }}
  {{- if not (without $statuses "failed" "pending-install" "pending-upgrade") }}
    {{- with lookup "v1" "Secret" $.Release.Namespace (printf "sh.helm.release.v1.%s.v%d" $.Release.Name $revision) }}
      {{- $statuses = append $statuses .metadata.labels.status }}
    {{- end }}
  {{- end }}
{{- end }}
{{- $retried := and $statuses (not (without $statuses "failed" "pending-install" "pending-upgrade")) }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-first-start
  annotations: {helm.sh/hook: {{ if and $retried .Release.IsUpgrade }}post-upgrade{{ else }}post-install{{ end }}, helm.sh/hook-delete-policy: "before-hook-creation,hook-succeeded"}
spec:
  template:
    spec:
      restartPolicy: OnFailure
      {{- include "baton.podSettings" .Values.directory | nindent 6 }}
      containers:
        - name: baton
          image: {{ quote .Values.image }}
          args: [free-names, --first-start, --key=/etc/baton/key, {{ printf "--directory=%s" (include "baton.members" .) | quote }}]
          resources: {{ toJson .Values.directory.resources }}
          {{- include "baton.confinement" . | nindent 10 }}
          volumeMounts:
            - {name: secrets, mountPath: /etc/baton, readOnly: true}
      volumes:
        - {name: secrets, secret: {secretName: {{ quote .Values.secret }}, defaultMode: 0440}}
