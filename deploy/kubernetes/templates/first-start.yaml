# New members cannot tell a first start from the loss of their volumes. A flag would stay in their pods, so a hook tells them.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-first-start
  annotations: {helm.sh/hook: post-install, helm.sh/hook-delete-policy: "before-hook-creation,hook-succeeded"}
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
