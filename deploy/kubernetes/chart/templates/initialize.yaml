{{- /*
An empty volume may be new, or may replace a lost one, and a pod cannot tell which. So no server pod
runs init. A release either initializes or serves, and it initializes only volumes that it creates.
*/ -}}
{{- if .Values.initialize }}
{{- $advice := "A node that lost its disk rejoins without init. To start the servers, pass --set initialize=" }}
{{- if or .Release.IsUpgrade (lookup "apps/v1" "ReplicaSet" .Release.Namespace (print .Release.Name "-1")) }}
{{- fail (printf "initialize (%q) is only for the first installation of %s. %s" .Values.initialize .Release.Name $advice) }}
{{- end }}
{{- /* A ConfigMap holds at most 1 MiB, so the backup is split. With backupPartCount, the operator has created the parts. */}}
{{- $partSize := 1000000 }}
{{- $partOffsets := untilStep 0 (.Values.backup | default "" | len) $partSize }}
{{- range $index, $offset := $partOffsets }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ printf "%s-backup-%03d" $.Release.Name $index }}
data:
  part: {{ substr $offset (add $offset $partSize | int) $.Values.backup | toJson }}
{{- end }}
{{- $partCount := .Values.backupPartCount | default (len $partOffsets) | int }}
{{- range include "meridian.nodes" . | fromJsonArray }}
{{- if lookup "v1" "PersistentVolumeClaim" $.Release.Namespace (print "data-" .name) }}
{{- fail (printf "initialize (%q) is rejected, because the volume claim data-%s exists. %s" $.Values.initialize .name $advice) }}
{{- end }}
{{- $context := dict "root" $ "node" . }}
{{- include "meridian.checkSecret" $context }}
{{- if or (ne $.Values.initialize "group") .group .additional_groups }}
---
{{ include "meridian.claim" $context }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .name }}-init
spec:
  backoffLimit: 0
  template:
    metadata:
      labels:
        app.kubernetes.io/name: meridian
        app.kubernetes.io/instance: {{ quote $.Release.Name }}
        app.kubernetes.io/component: init
    spec:
      {{- include "meridian.nodePodFields" $context | nindent 6 }}
      restartPolicy: Never
      containers:
        - name: init
          {{- include "meridian.nodeContainerFields" $ | nindent 10 }}
          args:
            - init
            - --config=/etc/meridian/meridian.toml
            - --node={{ .name }}
            {{- if eq $.Values.initialize "group" }}
            - --replica-only
            {{- else if eq $.Values.initialize "first-cluster" }}
            - --first-cluster
            {{- else if $partCount }}
            - --from-backup=/etc/meridian/backup
            {{- end }}
            {{- range $.Values.destroyedNodes }}
            - {{ print "--destroyed=" . | quote }}
            {{- end }}
            {{- with $.Values.tokenFloor }}
            - --token-floor={{ . }}
            {{- end }}
          {{- if include "meridian.markerHostPath" $ }}
          env:
            - {name: RUNTIME_DIRECTORY, value: /run/meridian}
          {{- end }}
          volumeMounts:
            {{- if include "meridian.markerHostPath" $ }}
            # A voter's first start finds the marker of init there.
            - {name: markers, mountPath: /run/meridian, subPath: meridian.{{ $.Release.Namespace }}}
            {{- end }}
            - {name: config, mountPath: /etc/meridian, readOnly: true}
            - {name: certificates, mountPath: /etc/meridian/certs, readOnly: true}
            - {name: data, mountPath: /var/lib/meridian}
      volumes:
        - name: config
          projected:
            sources:
              - configMap: {name: {{ $.Release.Name }}-init}
              {{- range $index := until $partCount }}
              - configMap:
                  name: {{ printf "%s-backup-%03d" $.Release.Name $index }}
                  items: [{key: part, path: {{ printf "backup/%03d" $index }}}]
              {{- end }}
        - {{ include "meridian.certificateVolume" $context | indent 10 | trim }}
        {{- with include "meridian.markerHostPath" $ }}
        - name: markers
          hostPath: {path: {{ quote . }}, type: Directory}
        {{- end }}
        - name: data
          persistentVolumeClaim: {claimName: data-{{ .name }}}
{{- end }}
{{- end }}
{{- end }}
