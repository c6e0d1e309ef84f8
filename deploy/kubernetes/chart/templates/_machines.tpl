{{/* Not empty if a pod reads its machine's ID. With --reuse-values, an upgrade lacks the defaults of newer values. */}}
{{- define "meridian.readsMachineID" -}}
{{- if ne (.Values.machineID | default "node") "none" }}true{{ end -}}
{{- end }}

{{- define "meridian.serviceAccount" -}}
{{- .Values.serviceAccount | default (print .Release.Name "-server") -}}
{{- end }}

{{/* The fields of a container that sees the whole Secret, and passes only one node's files to the server. */}}
{{- define "meridian.copierFields" -}}
image: {{ quote .Values.image }}
{{- /* With limits, the pod stays in the Guaranteed class if the server's resources put it there. */}}
resources:
  requests: {cpu: 100m, memory: 64Mi}
  limits: {cpu: 100m, memory: 64Mi}
{{ include "meridian.containerSecurity" . }}
env:
  - name: POD_NAME
    valueFrom: {fieldRef: {fieldPath: metadata.name}}
  - name: NODE_NAME
    valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
volumeMounts:
  - {name: certificates, mountPath: /etc/meridian-secret, readOnly: true}
  - {name: own-certificates, mountPath: /etc/meridian/certs}
{{- end }}
