apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name | quote }}
spec:
  # Any two nodes may share a partition. The default policy for pods that are not ready
  # also matters: without a leader none is ready, and an eviction would delay the recovery.
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "tagstore.selector" . | nindent 6 }}
