{{- $firstNode := printf "%s-0.%s" .Release.Name (include "tagstore.nodeDomain" .) }}
{{- $arguments := list "init" "--if-needed" (printf "--nodes=%d" (int .Values.replicas)) (printf "--partitions=%d" (int .Values.partitions)) (printf "--http-address=%s:7400" $firstNode) }}
{{- $pod := include "tagstore.operatorPod" (dict "root" . "arguments" $arguments) }}
# This is no hook: `helm install --wait` runs those only after the pods are ready, which needs this job.
apiVersion: batch/v1
kind: Job
metadata:
  # The template of a job is immutable.
  name: {{ .Release.Name }}-init-{{ sha256sum $pod | trunc 4 }}
spec:
  backoffLimit: 20
  template: {{- $pod | nindent 4 }}
{{- /* Argo CD and `kubectl apply` would also run the hook at the installation, where it cannot succeed. */}}
{{- if include "tagstore.hasClusterAccess" . }}
---
{{- $service := printf "%s.%s.svc.%s" .Release.Name .Release.Namespace .Values.clusterDomain }}
# The StatefulSet controller stops a pod for an upgrade even while another one is down.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-check
  annotations:
    helm.sh/hook: pre-upgrade,test
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 1
  template: {{- include "tagstore.operatorPod" (dict "root" . "arguments" (list "status" "--require-redundant" (printf "--endpoints=%s:7401" $service))) | nindent 4 }}
{{- end }}
