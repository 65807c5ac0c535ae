{{- if not .Values.existingTokensSecret }}
{{- include "tagstore.requireLookup" (dict "root" . "setting" "existingTokensSecret") }}
{{- $entries := list }}
{{- $operatorSecret := "" }}
{{- range $name, $fields := set (deepCopy .Values.tokens) "operator" (dict "rights" "read,append,admin") }}
{{- if $fields }}
{{- $secretName := printf "%s-token-%s" $.Release.Name $name }}
{{- $secret := dig "data" "token" "" (lookup "v1" "Secret" $.Release.Namespace $secretName) | b64dec | default (randAlphaNum 32) }}
{{- $entries = append $entries (merge (dict "name" $name "secret" $secret) $fields) }}
{{- if eq $name "operator" }}{{ $operatorSecret = $secret }}{{ end }}
# One Secret per token, so that an application can be given only its own.
apiVersion: v1
kind: Secret
metadata:
  name: {{ $secretName }}
data:
  token: {{ b64enc $secret | quote }}
---
{{- end }}
{{- end }}
apiVersion: v1
kind: Secret
metadata:
  name: {{ include "tagstore.tokensSecret" . }}
data:
  tokens.yaml: {{ toYaml $entries | b64enc | quote }}
  operator-token: {{ b64enc $operatorSecret | quote }}
{{- end }}
