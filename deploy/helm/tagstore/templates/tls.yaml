{{- if not .Values.tls.existingSecret }}
{{- include "tagstore.requireLookup" (dict "root" . "setting" "tls.existingSecret") }}
{{- $authorityName := printf "%s-authority" .Release.Name }}
{{- $authority := dict }}
{{- with (lookup "v1" "Secret" .Release.Namespace $authorityName).data }}
{{- $authority = buildCustomCert (get . "tls.crt") (get . "tls.key") }}
{{- else }}
{{- $authority = genCA "tagstore authority" 3650 }}
{{- end }}
{{- $service := printf "%s.%s" .Release.Name .Release.Namespace }}
{{- $names := list (printf "*.%s" (include "tagstore.nodeDomain" .)) .Release.Name $service (printf "%s.svc" $service) (printf "%s.svc.%s" $service .Values.clusterDomain) "localhost" }}
{{- $certificate := genSignedCert "tagstore node" nil (concat $names .Values.tls.extraNames) 730 $authority }}
# No pod mounts this. Like the volumes, it outlasts the release.
apiVersion: v1
kind: Secret
type: kubernetes.io/tls
metadata:
  name: {{ $authorityName }}
  annotations: { helm.sh/resource-policy: keep }
data:
  tls.crt: {{ b64enc $authority.Cert }}
  tls.key: {{ b64enc $authority.Key }}
---
# Each upgrade renews the certificate, and the running nodes load it.
apiVersion: v1
kind: Secret
type: kubernetes.io/tls
metadata:
  name: {{ include "tagstore.tlsSecret" . }}
data:
  ca.crt: {{ b64enc $authority.Cert }}
  tls.crt: {{ b64enc $certificate.Cert }}
  tls.key: {{ b64enc $certificate.Key }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-ca
data:
  ca.crt: {{ toJson $authority.Cert }}
{{- end }}
