{{- define "meridian.serverLabels" -}}
app.kubernetes.io/name: meridian
app.kubernetes.io/instance: {{ .Release.Name | quote }}
app.kubernetes.io/component: server
{{- end }}

{{- define "meridian.commonPodFields" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
priorityClassName: {{ quote .Values.priorityClassName }}
{{- end }}

{{/* A volume stays where its first pod ran, so init pods are placed like servers. */}}
{{- define "meridian.nodePodFields" -}}
{{ include "meridian.commonPodFields" . }}
nodeSelector: {{ toJson .Values.nodeSelector }}
tolerations: {{ toJson .Values.tolerations }}
{{- $selector := dict "matchLabels" (dict "app.kubernetes.io/name" "meridian" "app.kubernetes.io/instance" .Release.Name) }}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector: {{ toJson $selector }}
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

{{- define "meridian.claimFields" -}}
accessModes: [ReadWriteOnce]
resources:
  requests: {storage: {{ quote .Values.storage.size }}}
{{- with .Values.storage.className }}
storageClassName: {{ quote . }}
{{- end }}
{{- end }}
