{{/* The [[node]] tables of this release, as a JSON array. Fails unless they fit the pods. */}}
{{- define "meridian.nodes" -}}
{{- $config := .Values.config | trimPrefix "\uFEFF" | lower | fromToml -}}
{{- with $config.Error }}{{ fail (printf "config is not valid TOML: %s" .) }}{{ end -}}
{{- if ne (dig "tls" "directory" "" $config) "certs" }}{{ fail "config must set tls.directory = \"certs\"" }}{{ end -}}
{{- $byName := dict -}}
{{- range $config.node -}}
  {{- if regexMatch (printf "^%s-[0-9]+$" $.Release.Name) (toString .name) }}{{ $_ := set $byName .name . }}{{ end -}}
{{- end -}}
{{- $nodes := list -}}
{{- range $index := until (len $byName | max 1 | int) -}}
  {{- $name := printf "%s-%d" $.Release.Name (add1 $index) -}}
  {{- $node := get $byName $name -}}
  {{- if not $node }}{{ fail (printf "config has no node %q: the nodes of a release must be numbered from 1 without gaps" $name) }}{{ end -}}
  {{- $nodes = append $nodes $node -}}
  {{- if not (hasSuffix ":7400" (toString $node.peer_address)) }}{{ fail (printf "config: peer_address (%q) of node %q must have port 7400" (get $node "peer_address") $name) }}{{ end -}}
  {{- /* The Service lists every pod, so either all of them or none are gateways. */ -}}
  {{- $expected := dict "peer_listen_address" ":7400" "http_address" ":7402" "data_directory" "/var/lib/meridian"
    "client_address" (hasKey (first $nodes) "client_address" | ternary ":7401" "") -}}
  {{- range $key, $value := $expected -}}
    {{- if ne (get $node $key | toString) $value }}{{ fail (printf "config: %s (%q) of node %q must be %q" $key (get $node $key) $name $value) }}{{ end -}}
  {{- end -}}
{{- end -}}
{{- toJson $nodes -}}
{{- end }}

{{/* The settings that a server cannot reload. It takes a dict with root and node. */}}
{{- define "meridian.restartSettings" -}}
{{- pick (.root.Values.config | trimPrefix "\uFEFF" | lower | fromToml) "cluster" "generation" "timing" "tls" | toJson -}}
{{- omit .node "additional_groups" | toJson -}}
{{- end }}
