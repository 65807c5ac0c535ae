apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
spec:
  clusterIP: None
  # Nodes must find each other to become ready.
  publishNotReadyAddresses: true
  selector: {{- include "tagstore.selector" . | nindent 4 }}
  ports:
    - { name: peer, port: 7402 }
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name | quote }}
spec:
  selector: {{- include "tagstore.selector" . | nindent 4 }}
  ports:
    - { name: https, port: 7400 }
    - { name: grpc, port: 7401, appProtocol: tls }
