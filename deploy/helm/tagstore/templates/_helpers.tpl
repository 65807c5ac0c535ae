{{- define "tagstore.selector" -}}
app.kubernetes.io/name: tagstore
app.kubernetes.io/instance: {{ .Release.Name | quote }}
app.kubernetes.io/component: node
{{- end }}

{{/* The headless service. Each node's ID is its pod's name in this domain. */}}
{{- define "tagstore.nodeDomain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{- define "tagstore.tlsSecret" -}}
{{ .Values.tls.existingSecret | default (printf "%s-tls" .Release.Name) }}
{{- end }}

{{- define "tagstore.tokensSecret" -}}
{{ .Values.existingTokensSecret | default (printf "%s-tokens" .Release.Name) }}
{{- end }}

{{/* Empty unless `lookup` works. With access to a cluster, even an empty list has a kind. */}}
{{- define "tagstore.hasClusterAccess" -}}
{{ if lookup "v1" "Secret" .Release.Namespace "" }}true{{ end }}
{{- end }}

{{/* Fails unless `lookup` works, which keeps the generated Secrets. .setting names the value that replaces them. */}}
{{- define "tagstore.requireLookup" -}}
{{- if not (include "tagstore.hasClusterAccess" .root) }}
{{- fail (printf "set %s: without access to the cluster, as in Argo CD, `helm template` or --dry-run=client, each rendering would replace the generated Secrets" .setting) }}
{{- end }}
{{- end }}

{{- define "tagstore.podSettings" -}}
automountServiceAccountToken: false
# The variables of a service named "tagstore" would have the prefix of the settings.
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
nodeSelector: {{ toJson .Values.nodeSelector }}
tolerations: {{ toJson .Values.tolerations }}
{{- end }}

{{- define "tagstore.containerSettings" -}}
name: tagstore
image: {{ required "image must name an image built from the repository's Dockerfile" .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
{{- end }}

{{/* The pod template of a job that runs the command line with .arguments as the operator. */}}
{{- define "tagstore.operatorPod" -}}
spec:
  {{- include "tagstore.podSettings" .root | nindent 2 }}
  restartPolicy: Never
  containers:
    - {{- include "tagstore.containerSettings" .root | nindent 6 }}
      args: {{ toJson .arguments }}
      env:
        - { name: TAGSTORE_TLS_CA, value: /etc/tagstore/tls/ca.crt }
        - name: TAGSTORE_TOKEN
          valueFrom:
            secretKeyRef: { name: {{ include "tagstore.tokensSecret" .root | quote }}, key: operator-token }
      resources:
        requests: { cpu: 10m, memory: 128Mi }
        limits: { memory: 128Mi }
      volumeMounts:
        - { name: tls, mountPath: /etc/tagstore/tls, readOnly: true }
  volumes:
    - name: tls
      secret:
        secretName: {{ include "tagstore.tlsSecret" .root | quote }}
        items: [{ key: ca.crt, path: ca.crt }]
{{- end }}
