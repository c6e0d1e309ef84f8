{{/* The host path for the markers, or "" for an emptyDir. */}}
{{- define "meridian.markerHostPath" -}}
{{- with .Values.markerHostPath -}}
  {{- $standard := lookup "v1" "Namespace" "" $.Release.Namespace | dig "metadata" "labels" "pod-security.kubernetes.io/enforce" "privileged" -}}
  {{- if eq $standard "privileged" -}}
    {{- eq . "auto" | ternary "/dev/shm" . -}}
  {{- else if ne . "auto" -}}
    {{- fail (printf "namespace %s enforces the %s Pod Security Standard, which forbids markerHostPath (%q). Allow host paths, or pass --set markerHostPath= and accept that recreating a majority of the pods at once loses the region's locks" $.Release.Namespace $standard .) -}}
  {{- end -}}
{{- end -}}
{{- end }}

{{/* Not empty if the installed servers mount a host path without a subdirectory. A new one would hide their markers. */}}
{{- define "meridian.hasMarkersAtRoot" -}}
{{- $pod := lookup "apps/v1" "StatefulSet" .Release.Namespace .Release.Name | dig "spec" "template" "spec" dict -}}
{{- range $volume := $pod.volumes -}}
  {{- range (first $pod.containers).volumeMounts -}}
    {{- if and (eq $volume.name "markers") $volume.hostPath (eq .name "markers") (not .subPath) }}true{{ end -}}
  {{- end -}}
{{- end -}}
{{- end }}
