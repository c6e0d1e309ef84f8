{{/* These take a dict with root and node. */}}

{{- define "meridian.secretName" -}}
{{- .root.Values.certificateSecret | default (print .root.Release.Name "-certs") }}{{ trimPrefix .root.Release.Name .node.name -}}
{{- end }}

{{/* A pod without its Secret would not start. A tool that only renders the chart finds none, and makes no upgrade. */}}
{{- define "meridian.checkSecret" -}}
{{- $name := include "meridian.secretName" . -}}
{{- $secret := lookup "v1" "Secret" .root.Release.Namespace $name -}}
{{- if or $secret .root.Release.IsUpgrade -}}
  {{- $files := $secret.data | default dict -}}
  {{- $expected := list "ca.crt" (print .node.name ".crt") (print .node.name ".key") -}}
  {{- range $expected -}}
    {{- if not (hasKey $files .) }}{{ fail (printf "the Secret %s must exist and have %s" $name (join ", " $expected)) }}{{ end -}}
  {{- end -}}
  {{- range $file, $_ := $files -}}
    {{- if and (hasSuffix ".key" $file) (not (has $file $expected)) }}{{ fail (printf "the Secret %s must not have %s: a pod gets only its own key" $name $file) }}{{ end -}}
  {{- end -}}
{{- end -}}
{{- end }}

{{- define "meridian.certificateVolume" -}}
name: certificates
projected:
  defaultMode: 0440
  sources:
    - secret: {name: {{ include "meridian.secretName" . | quote }}}
{{- end }}
