{{/* The host path for the markers, or "" for an emptyDir. Only auto needs the right to get the namespace. */}}
{{- define "meridian.markerHostPath" -}}
{{- if ne .Values.markerHostPath "auto" -}}
  {{- .Values.markerHostPath | default "" -}}
{{- else if lookup "v1" "Namespace" "" .Release.Namespace | dig "metadata" "labels" "pod-security.kubernetes.io/enforce" "privileged" | eq "privileged" -}}
  /dev/shm
{{- end -}}
{{- end }}

{{/* Not empty if the installed server mounts a host path without a subdirectory. A new one would hide its markers.
It takes a dict with root and node. Only the pod of a StatefulSet has its node's name. */}}
{{- define "meridian.hasMarkersAtRoot" -}}
{{- $pod := lookup "apps/v1" "ReplicaSet" .root.Release.Namespace .node.name | dig "spec" "template" "spec" dict -}}
{{- $pod = $pod | default (lookup "v1" "Pod" .root.Release.Namespace .node.name | dig "spec" dict) -}}
{{- range $volume := $pod.volumes -}}
  {{- range (first $pod.containers).volumeMounts -}}
    {{- if and (eq $volume.name "markers") $volume.hostPath (eq .name "markers") (not .subPath) }}true{{ end -}}
  {{- end -}}
{{- end -}}
{{- end }}
