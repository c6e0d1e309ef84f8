# It is headless, because peers and clients need the address of each pod.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "meridian.serverLabels" . | nindent 4 }}
  annotations: {{ toJson .Values.serviceAnnotations }}
spec:
  clusterIP: None
  # A node becomes ready only after its peers reach it, and clients skip a failed gateway by themselves.
  publishNotReadyAddresses: true
  selector: {{- include "meridian.serverLabels" . | nindent 4 }}
  ports:
    - {name: peer, port: 7400}
    - {name: peer-udp, port: 7400, protocol: UDP}
    - {name: client, port: 7401}
    - {name: client-udp, port: 7401, protocol: UDP}
    - {name: https, port: 7402}
