{{- if and .Values.zones (gt (int .Values.replicas) 3) (not .Values.hasPodTopologyLabels) (semverCompare "<1.35.0-0" .Capabilities.KubeVersion.Version) }}
{{- fail "before Kubernetes 1.35 the nodes do not learn their zones, so more than 3 replicas require hasPodTopologyLabels=true or zones=false" }}
{{- end }}
{{- $domain := include "tagstore.nodeDomain" . }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name | quote }}
spec:
  serviceName: {{ .Release.Name }}-nodes
  replicas: {{ .Values.replicas }}
  # No node is ready before the others run. Upgrades still replace one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: {{ .Values.minReadySeconds }}
  selector:
    matchLabels: {{- include "tagstore.selector" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tagstore.selector" . | nindent 8 }}
      annotations:
        # A node reads its tokens when it starts, so changed ones cause a rolling restart.
        checksum/tokens: {{ toJson .Values.tokens | sha256sum | quote }}
        {{- with .Values.podAnnotations }}{{ toYaml . | nindent 8 }}{{ end }}
    spec:
      {{- include "tagstore.podSettings" . | nindent 6 }}
      priorityClassName: {{ .Values.priorityClassName | quote }}
      {{- if .Values.zones }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- include "tagstore.selector" . | nindent 14 }}
      {{- end }}
      {{- if not .Values.shareMachines }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "tagstore.selector" . | nindent 18 }}
      {{- end }}
      containers:
        - {{- include "tagstore.containerSettings" . | nindent 10 }}
          args:
            - serve
            - --data-dir=/var/lib/tagstore/data
            - --http-address=:7400
            - --grpc-address=:7401
            - --peer-address=:7402
            - --advertise-address=$(POD_NAME).{{ $domain }}
            - --join={{ $domain }}:7402
            - --tls-ca=/etc/tagstore/tls/ca.crt
            - --tls-cert=/etc/tagstore/tls/tls.crt
            - --tls-key=/etc/tagstore/tls/tls.key
            - --tokens-file=/etc/tagstore/tokens/tokens.yaml
            {{- range $name, $value := .Values.settings }}
            {{- /* JSON prints a large number without an exponent. */}}
            - {{ printf "--%s=%s" $name (ternary $value (toJson $value) (kindIs "string" $value)) | quote }}
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: TAGSTORE_MACHINE
              valueFrom: { fieldRef: { fieldPath: spec.nodeName } }
            {{- if .Values.zones }}
            - name: TAGSTORE_ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
            {{- end }}
            {{- with .Values.env }}{{ toYaml . | nindent 12 }}{{ end }}
          ports:
            - { name: https, containerPort: 7400 }
            - { name: grpc, containerPort: 7401 }
            - { name: peer, containerPort: 7402 }
          startupProbe:
            httpGet: { path: /healthz, port: https, scheme: HTTPS }
            periodSeconds: 2
            failureThreshold: 900
          # /healthz depends on no other node, so the loss of a quorum restarts nothing.
          livenessProbe:
            httpGet: { path: /healthz, port: https, scheme: HTTPS }
            timeoutSeconds: 10
            failureThreshold: 6
          # /readyz commits a log entry, and succeeds once the node has stored everything before it.
          # The pods stay in the Service during a restore, whose command needs them.
          readinessProbe:
            httpGet: { path: "/readyz?exclude=restore", port: https, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 3
          resources: {{ toJson .Values.resources }}
          volumeMounts:
            - { name: data, mountPath: /var/lib/tagstore }
            - { name: tls, mountPath: /etc/tagstore/tls, readOnly: true }
            - { name: tokens, mountPath: /etc/tagstore/tokens, readOnly: true }
      volumes:
        - name: tls
          secret: { secretName: {{ include "tagstore.tlsSecret" . | quote }}, defaultMode: 288 }
        - name: tokens
          secret:
            secretName: {{ include "tagstore.tokensSecret" . | quote }}
            defaultMode: 288
            items: [{ key: tokens.yaml, path: tokens.yaml }]
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: { storage: {{ .Values.storage.size | quote }} }
