{{/* The spec of a server's pod. It takes a dict with root and node. */}}
{{- define "meridian.serverSpec" -}}
{{- $root := .root -}}
{{- $readsMachineID := include "meridian.readsMachineID" $root -}}
hostname: {{ .node.name }}
subdomain: {{ $root.Release.Name }}
{{ include "meridian.nodePodFields" . }}
{{- if $readsMachineID }}
serviceAccountName: {{ include "meridian.serviceAccount" $root | quote }}
initContainers:
  - name: prepare
    image: {{ quote $root.Values.image }}
    {{- /* With limits, the pod stays in the Guaranteed class if the server's resources put it there. */}}
    resources:
      requests: {cpu: 100m, memory: 64Mi}
      limits: {cpu: 100m, memory: 64Mi}
    {{- include "meridian.containerSecurity" $root | nindent 4 }}
    args:
      - pod
      - prepare
      - --machine-id-file=/var/run/machine/id
      - --kubernetes-node=$(NODE_NAME)
      - --service-account-dir=/var/run/service-account
    env:
      - name: NODE_NAME
        valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
    volumeMounts:
      - {name: service-account, mountPath: /var/run/service-account, readOnly: true}
      - {name: machine, mountPath: /var/run/machine}
{{- end }}
containers:
  - name: server
    {{- include "meridian.nodeContainerFields" $root | nindent 4 }}
    args:
      - server
      - --config=/etc/meridian/meridian.toml
      - --node={{ .node.name }}
      - --probe-address=:7403
      - --watch-config
    env:
      {{- if $readsMachineID }}
      - {name: MERIDIAN_MACHINE_ID_FILE, value: /var/run/machine/id}
      {{- end }}
      - {name: MERIDIAN_UPGRADE, value: {{ $root.Values.upgrade | default "automatic" }}}
      - {name: RUNTIME_DIRECTORY, value: /run/meridian}
    ports:
      - {name: peer, containerPort: 7400}
      - {name: peer-udp, containerPort: 7400, protocol: UDP}
      - {name: client, containerPort: 7401}
      - {name: client-udp, containerPort: 7401, protocol: UDP}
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
      - {name: certificates, mountPath: /etc/meridian/certs, readOnly: true}
      - {name: machine, mountPath: /var/run/machine, readOnly: true}
      - {name: data, mountPath: /var/lib/meridian}
      - name: markers
        mountPath: /run/meridian
        {{- if not (include "meridian.hasMarkersAtRoot" .) }}
        # Releases in two namespaces may have the same cluster and node names.
        subPath: meridian.{{ $root.Release.Namespace }}
        {{- end }}
volumes:
  - name: config
    projected:
      defaultMode: 0440
      sources:
        - configMap: {name: {{ $root.Release.Name }}}
  - {{ include "meridian.certificateVolume" . | indent 4 | trim }}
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
    {{- with include "meridian.markerHostPath" $root }}
    hostPath: {path: {{ quote . }}, type: Directory}
    {{- else }}
    emptyDir: {medium: Memory}
    {{- end }}
  - name: data
    persistentVolumeClaim: {claimName: data-{{ .node.name }}}
{{- end }}
