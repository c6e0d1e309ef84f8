{{- /* Only the container that reads the machine's ID gets this account's token. */ -}}
{{- if and (not .Values.initialize) (include "meridian.readsMachineID" .) (not .Values.serviceAccount) }}
{{- $role := printf "meridian.%s.%s" .Release.Namespace .Release.Name }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ include "meridian.serviceAccount" . }}
automountServiceAccountToken: false
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: {{ $role }}
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: {{ $role }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ $role }}}
subjects:
  - {kind: ServiceAccount, name: {{ include "meridian.serviceAccount" . }}, namespace: {{ quote .Release.Namespace }}}
{{- end }}
