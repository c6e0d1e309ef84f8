apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "meridian.serverLabels" . | nindent 4 }}
spec:
  # maxUnavailable would not count a ReplicaSet that has no pod.
  minAvailable: {{ sub (include "meridian.nodes" . | fromJsonArray | len) 1 }}
  selector:
    matchLabels: {{- include "meridian.serverLabels" . | nindent 6 }}
