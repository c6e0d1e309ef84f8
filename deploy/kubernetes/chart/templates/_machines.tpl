{{/* Not empty if a pod reads its machine's ID. With --reuse-values, an upgrade lacks the defaults of newer values. */}}
{{- define "meridian.readsMachineID" -}}
{{- if ne (.Values.machineID | default "node") "none" }}true{{ end -}}
{{- end }}

{{- define "meridian.serviceAccount" -}}
{{- .Values.serviceAccount | default (print .Release.Name "-server") -}}
{{- end }}
