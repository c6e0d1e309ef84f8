{{- if and .Values.backup .Values.backupPartCount }}{{ fail "backup and backupPartCount exclude each other" }}{{ end -}}
{{- if and (or .Values.backup .Values.backupPartCount) (eq .Values.initialize "group") }}{{ fail "backup needs initialize=cluster" }}{{ end -}}
{{- if and (eq .Values.initialize "first-cluster") (or (hasKey .Values "backup") .Values.backupPartCount .Values.destroyedNodes .Values.tokenFloor) -}}
{{- fail "backup, backupPartCount, destroyedNodes and tokenFloor describe an earlier cluster, so they need initialize=cluster" -}}
{{- end -}}
{{- if and (eq .Values.initialize "cluster") (hasKey .Values "backup") (not .Values.backup) }}{{ fail "backup is empty: pass a complete backup file, or omit the value" }}{{ end -}}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "meridian.serverLabels" . | nindent 4 }}
data:
  meridian.toml: {{ toJson .Values.config }}
---
# The input of the init jobs. As a hook, it is emptied by an upgrade and not restored by a
# rollback, so the jobs that a rollback to the first revision creates cannot format a volume.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-init
  annotations: {helm.sh/hook: "pre-install,pre-upgrade"}
{{- if .Values.initialize }}
data:
  meridian.toml: {{ toJson .Values.config }}
{{- end }}
