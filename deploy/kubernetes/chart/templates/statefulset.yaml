{{- $markerHostPath := include "meridian.markerHostPath" . }}
{{- if not .Values.initialize }}
{{- $nodes := include "meridian.nodes" . | fromJsonArray }}
{{- $secret := default (print .Release.Name "-certs") .Values.certificateSecret }}
{{- range $nodes }}
{{- $job := lookup "batch/v1" "Job" $.Release.Namespace (print .name "-init") }}
{{- if and $job (not (dig "status" "succeeded" 0 $job)) }}
{{- fail (printf "the job %[1]s-init has not succeeded: wait for it, or see `kubectl logs job/%[1]s-init`" .name) }}
{{- end }}
{{- end }}
{{- /* A server-side apply cannot remove the rollingUpdate field that the API server has defaulted. */}}
{{- if lookup "apps/v1" "StatefulSet" .Release.Namespace .Release.Name | dig "spec" "updateStrategy" "rollingUpdate" "" }}
{{- fail (printf `the StatefulSet has rolling updates. First run: kubectl -n %s patch statefulset %s --patch '{"spec":{"updateStrategy":{"type":"OnDelete","rollingUpdate":null}}}'` .Release.Namespace .Release.Name) }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "meridian.serverLabels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ len $nodes }}
  # A pod's name is its node's name.
  ordinals: {start: 1}
  # No pod is ready before a majority runs.
  podManagementPolicy: Parallel
  # A rolling update ignores the disruption budget, and stops a server while another is down. rollout.sh evicts instead.
  updateStrategy: {type: OnDelete}
  # Lets DNS caches learn a pod's new address before the next pod stops.
  minReadySeconds: 30
  selector:
    matchLabels: {{- include "meridian.serverLabels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "meridian.serverLabels" . | nindent 8 }}
      annotations: {{ merge (dict "checksum/config" (include "meridian.restartHash" .)) .Values.podAnnotations | toJson }}
    spec:
      {{- include "meridian.nodePodFields" . | nindent 6 }}
      {{- $readsMachineID := include "meridian.readsMachineID" . }}
      {{- if $readsMachineID }}
      serviceAccountName: {{ include "meridian.serviceAccount" . | quote }}
      {{- end }}
      initContainers:
        - name: prepare
          {{- include "meridian.copierFields" . | nindent 10 }}
          {{- if $readsMachineID }}
            - {name: service-account, mountPath: /var/run/service-account, readOnly: true}
            - {name: machine, mountPath: /var/run/machine}
          {{- end }}
          args:
            - pod
            - prepare
            - --node=$(POD_NAME)
            - --secret-dir=/etc/meridian-secret
            - --cert-dir=/etc/meridian/certs
            {{- if $readsMachineID }}
            - --machine-id-file=/var/run/machine/id
            - --kubernetes-node=$(NODE_NAME)
            - --service-account-dir=/var/run/service-account
            {{- end }}
        - name: certificates
          restartPolicy: Always
          {{- include "meridian.copierFields" . | nindent 10 }}
          args: [pod, follow, --node=$(POD_NAME), --secret-dir=/etc/meridian-secret, --cert-dir=/etc/meridian/certs]
      containers:
        - name: server
          {{- include "meridian.nodeContainerFields" . | nindent 10 }}
          args:
            - server
            - --config=/etc/meridian/meridian.toml
            - --node=$(POD_NAME)
            - --probe-address=:7403
            - --watch-config
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            {{- if $readsMachineID }}
            - {name: MERIDIAN_MACHINE_ID_FILE, value: /var/run/machine/id}
            {{- end }}
            - {name: RUNTIME_DIRECTORY, value: /run/meridian}
          ports:
            - {name: peer, containerPort: 7400}
            - {name: peer-udp, containerPort: 7400, protocol: UDP}
            - {name: client, containerPort: 7401}
            - {name: https, containerPort: 7402}
            - {name: probe, containerPort: 7403}
          # A node answers once it has loaded its log.
          startupProbe:
            httpGet: {path: /healthz, port: 7403}
            periodSeconds: 1
            timeoutSeconds: 5
            failureThreshold: 600
          livenessProbe:
            httpGet: {path: /healthz, port: 7403}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: 7403}
            periodSeconds: 2
            timeoutSeconds: 5
          volumeMounts:
            - {name: config, mountPath: /etc/meridian, readOnly: true}
            - {name: own-certificates, mountPath: /etc/meridian/certs, readOnly: true}
            - {name: machine, mountPath: /var/run/machine, readOnly: true}
            - {name: data, mountPath: /var/lib/meridian}
            - name: markers
              mountPath: /run/meridian
              {{- if not (include "meridian.hasMarkersAtRoot" .) }}
              # Releases in two namespaces may have the same cluster and node names.
              subPath: meridian.{{ .Release.Namespace }}
              {{- end }}
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap: {name: {{ .Release.Name }}}
        # It lists no keys, so that the template does not depend on the nodes.
        - name: certificates
          projected:
            defaultMode: 0440
            sources:
              - secret: {name: {{ quote $secret }}}
        - name: own-certificates
          emptyDir: {medium: Memory}
        # It is in memory, so that no image of the machine's disk has the ID.
        - name: machine
          emptyDir: {medium: Memory}
        {{- if $readsMachineID }}
        - name: service-account
          projected:
            defaultMode: 0440
            sources:
              - serviceAccountToken: {path: token}
              - configMap: {name: kube-root-ca.crt, items: [{key: ca.crt, path: ca.crt}]}
        {{- end }}
        - name: markers
          {{- with $markerHostPath }}
          hostPath: {path: {{ quote . }}, type: Directory}
          {{- else }}
          emptyDir: {medium: Memory}
          {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {{- include "meridian.claimFields" . | nindent 8 }}
{{- end }}
