{{- /*
Each node has its own ReplicaSet, because the pods of a StatefulSet share one template, and so one Secret.
A StatefulSet for each node would rename its pod's host and its claim. See journal/workload-per-node.md.

A ReplicaSet replaces no pod after a change of its template. rollout.sh evicts them instead.
*/ -}}
{{- $_ := include "meridian.markerHostPath" . }}
{{- if not .Values.initialize }}
{{- $nodes := include "meridian.nodes" . | fromJsonArray }}
{{- range $nodes }}
{{- $job := lookup "batch/v1" "Job" $.Release.Namespace (print .name "-init") }}
{{- if and $job (not (dig "status" "succeeded" 0 $job)) }}
{{- fail (printf "the job %[1]s-init has not succeeded: wait for it, or see `kubectl logs job/%[1]s-init`" .name) }}
{{- end }}
{{- include "meridian.checkSecret" (dict "root" $ "node" .) }}
{{- end }}
{{- /* Helm would delete the StatefulSet of 0.6.0 together with all of its pods. */}}
{{- if lookup "apps/v1" "StatefulSet" .Release.Namespace .Release.Name }}
{{- fail (printf "the servers are in a StatefulSet. This command removes it and keeps them running: kubectl -n %s delete statefulset %s --cascade=orphan" .Release.Namespace .Release.Name) }}
{{- end }}
{{- range $nodes }}
{{- $context := dict "root" $ "node" . }}
{{- $labels := merge (include "meridian.serverLabels" $ | fromYaml) (include "meridian.nodeLabel" .name | fromYaml) }}
{{- $annotations := $.Values.podAnnotations | default dict }}
{{- $spec := include "meridian.serverSpec" $context }}
{{- $revision := list $spec $annotations (include "meridian.restartSettings" $context) | toJson | sha256sum | trunc 16 }}
{{- /* An existing claim may not belong to Helm, and its fields are immutable. */}}
{{- if not (lookup "v1" "PersistentVolumeClaim" $.Release.Namespace (print "data-" .name)) }}
---
{{ include "meridian.claim" $context }}
{{- end }}
---
apiVersion: apps/v1
kind: ReplicaSet
metadata:
  name: {{ .name }}
  labels: {{ toJson $labels }}
spec:
  replicas: 1
  # Lets DNS caches learn a pod's new address before the next pod stops.
  minReadySeconds: 30
  selector:
    matchLabels: {{ toJson $labels }}
  template:
    metadata:
      labels: {{ merge (dict "meridian/revision" $revision) $labels | toJson }}
      annotations: {{ toJson $annotations }}
    spec: {{- nindent 6 $spec }}
{{- end }}
{{- end }}
