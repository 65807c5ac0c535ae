{{- if .Values.podMonitor.enabled }}
{{- if and (not .Values.podMonitor.tokenSecret) (or .Values.existingTokensSecret (not .Values.tokens.monitoring)) }}
{{- fail "set podMonitor.tokenSecret: the chart creates no Secret for the token \"monitoring\"" }}
{{- end }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{ toJson .Values.podMonitor.labels }}
spec:
  selector:
    matchLabels: {{- include "tagstore.selector" . | nindent 6 }}
  podMetricsEndpoints:
    - port: https
      scheme: https
      authorization:
        credentials: { name: {{ .Values.podMonitor.tokenSecret | default (printf "%s-token-monitoring" .Release.Name) | quote }}, key: token }
      tlsConfig:
        serverName: {{ .Release.Name }}.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
        ca:
          secret: { name: {{ include "tagstore.tlsSecret" . | quote }}, key: ca.crt }
{{- end }}
