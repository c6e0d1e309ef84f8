{{- if not .Values.initialize }}
{{- range $identity, $agent := .Values.agents }}
{{- $name := printf "%s-agent-%s" $.Release.Name (regexReplaceAll "[^a-z0-9]+" (lower $identity) "-") }}
{{- $labels := dict "app.kubernetes.io/name" "meridian-agent" "app.kubernetes.io/instance" $name }}
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ $name }}
  labels: {{ toJson $labels }}
spec:
  selector:
    matchLabels: {{ toJson $labels }}
  template:
    metadata:
      labels: {{ toJson $labels }}
    spec:
      {{- include "meridian.commonPodFields" $ | nindent 6 }}
      nodeSelector: {{ $agent.nodeSelector | default dict | toJson }}
      tolerations: {{ $agent.tolerations | default list | toJson }}
      # With SYS_PTRACE, this lets the agent identify the processes of other pods, to release their locks when they exit.
      hostPID: true
      securityContext:
        # The kubelet creates the socket's directory for root.
        runAsUser: 0
        # A process needs no capability to give a file to its own group.
        runAsGroup: {{ int $agent.groupID }}
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: agent
          image: {{ quote $.Values.image }}
          resources: {{ toJson $.Values.agentResources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL], add: [SYS_PTRACE]}
          args:
            - agent
            - --socket=/run/meridian-agent/agent.sock
            - --socket-group={{ int $agent.groupID }}
            - --endpoints={{ $.Release.Name }}.{{ $.Release.Namespace }}.svc:7401
            - --ca-file=/etc/meridian/ca.crt
            - --cert-file=/etc/meridian/client.crt
            - --key-file=/etc/meridian/client.key
          # A rollout continues only after this agent has reached a gateway.
          startupProbe:
            exec:
              command: [/usr/local/bin/meridian, namespace, list, "--endpoints=unix:/run/meridian-agent/agent.sock"]
            periodSeconds: 2
            timeoutSeconds: 25
            failureThreshold: 100000
          volumeMounts:
            - {name: certs, mountPath: /etc/meridian, readOnly: true}
            - {name: socket, mountPath: /run/meridian-agent}
      volumes:
        - name: certs
          projected:
            defaultMode: 0400
            sources:
              - secret:
                  name: {{ quote $agent.secret }}
                  items:
                    - {key: ca.crt, path: ca.crt}
                    - {key: {{ print $identity ".crt" | quote }}, path: client.crt}
                    - {key: {{ print $identity ".key" | quote }}, path: client.key}
              - secret:
                  name: {{ quote $agent.secret }}
                  optional: true
                  items:
                    - {key: revoked.txt, path: revoked.txt}
        - name: socket
          hostPath: {path: {{ print "/run/meridian-agent/" $identity | quote }}, type: DirectoryOrCreate}
{{- end }}
{{- end }}
