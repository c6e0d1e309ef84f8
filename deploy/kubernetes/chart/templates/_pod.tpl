{{- define "meridian.serverLabels" -}}
app.kubernetes.io/name: meridian
app.kubernetes.io/instance: {{ .Release.Name | quote }}
app.kubernetes.io/component: server
{{- end }}

{{/* The label with a pod's node name. The pods of 0.6.0 have this one, so each node's ReplicaSet adopts its own. */}}
{{- define "meridian.nodeLabel" -}}
statefulset.kubernetes.io/pod-name: {{ quote . }}
{{- end }}

{{- define "meridian.commonPodFields" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
priorityClassName: {{ quote .Values.priorityClassName }}
{{- end }}

{{/* A volume stays where its first pod ran, so init pods are placed like servers. It takes a dict with root and node. */}}
{{- define "meridian.nodePodFields" -}}
{{- $nodeSelector := dict "matchLabels" (include "meridian.nodeLabel" .node.name | fromYaml) -}}
{{- with .root -}}
{{ include "meridian.commonPodFields" . }}
nodeSelector: {{ toJson .Values.nodeSelector }}
tolerations: {{ toJson .Values.tolerations }}
{{- $selector := dict "matchLabels" (dict "app.kubernetes.io/name" "meridian" "app.kubernetes.io/instance" .Release.Name) }}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector: {{ toJson $selector }}
      {{- /* A ReplicaSet does not wait until a pod has terminated. All machines have the same value for this key, so the scheduler does. */}}
      - topologyKey: kubernetes.io/os
        labelSelector: {{ toJson $nodeSelector }}
topologySpreadConstraints:
  - topologyKey: {{ quote .Values.zoneLabel }}
    maxSkew: 1
    whenUnsatisfiable: DoNotSchedule
    labelSelector: {{ toJson $selector }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}
{{- end }}

{{- define "meridian.nodeContainerFields" -}}
image: {{ quote .Values.image }}
resources: {{ toJson .Values.resources }}
{{ include "meridian.containerSecurity" . }}
{{- end }}

{{- define "meridian.containerSecurity" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* It takes a dict with root and node. */}}
{{- define "meridian.claim" -}}
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-{{ .node.name }}
  labels: {{- include "meridian.serverLabels" .root | nindent 4 }}
  annotations: {helm.sh/resource-policy: keep}
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: {{ quote .root.Values.storage.size }}}
  {{- with .root.Values.storage.className }}
  storageClassName: {{ quote . }}
  {{- end }}
{{- end }}
