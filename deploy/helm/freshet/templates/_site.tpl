{{/*
What the configuration says of this site's listed nodes, as YAML: their role, names, addresses and port,
and the name of their Service. That of origin-1 and origin-3 is called origin.
*/}}
{{- define "freshet.site" -}}
{{- $config := .Values.config | required "config is missing: add --set-file config=freshet.yaml" | fromYaml -}}
{{- if not $config.origin }}{{ fail "config is no configuration of Freshet: try it with `freshet check`" }}{{ end -}}
{{- $sites := dict ($config.origin.site | default "origin") (dict "role" "origin" "nodes" $config.origin.nodes "networks" $config.origin.networks) -}}
{{- range $config.regions }}{{ $_ := set $sites .name (dict "role" "relay" "nodes" .relays "networks" .networks) }}{{ end -}}
{{- $site := get $sites .Values.site | required (printf "add --set site=NAME, with one of %s" (keys $sites | sortAlpha | join ", ")) -}}
{{- if not $site.networks }}{{ fail (printf "site %s has no networks, so its nodes would refuse most pods: list the pods' range in the configuration" .Values.site) }}{{ end -}}
{{- $first := first $site.nodes -}}
{{- $name := regexReplaceAll "-[0-9]+$" $first.name "" -}}
{{- $port := regexFind "[0-9]+$" $first.address -}}
{{- $addresses := list -}}
{{- $nodes := list -}}
{{- range $i, $node := $site.nodes -}}
  {{- $pod := printf "%s-%s" $name (regexFind "[0-9]+$" $node.name | default (toString $i)) | lower | replace "_" "-" | replace "." "-" -}}
  {{- if ne $node.name $pod }}{{ fail (printf "node %s must be called %s: a site's nodes have the name of their Service, and a number" $node.name $pod) }}{{ end -}}
  {{- if not (hasSuffix (print ":" $port) $node.address) }}{{ fail (printf "node %s must use port %s, as %s does" $node.name $port $first.name) }}{{ end -}}
  {{- $namespace := regexFind (printf "^%s[.]%s[.][^.]+[.]svc[.:]" $pod $name) $node.address | splitList "." | rest | rest | first -}}
  {{- if and $namespace (ne $namespace $.Release.Namespace) -}}
    {{- fail (printf "the address of node %s names no pod in namespace %s: correct it, or install with -n %s" $node.name $.Release.Namespace $namespace) -}}
  {{- end -}}
  {{- $addresses = append $addresses $node.address -}}
  {{- $nodes = append $nodes $node.name -}}
{{- end -}}
{{- if lookup "apps/v1" "StatefulSet" .Release.Namespace $name -}}
  {{- fail (printf "this would delete the StatefulSet %s, and stop all its pods at once: follow \"From a StatefulSet for each role\" in docs/kubernetes.md" $name) -}}
{{- end -}}
{{- dict "role" $site.role "name" $name "nodes" $nodes "port" $port "addresses" $addresses | toYaml -}}
{{- end -}}

{{/* Takes the root and a role. */}}
{{- define "freshet.selector" -}}
app.kubernetes.io/name: freshet
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .role }}
{{- end -}}

{{- define "freshet.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
{{- with .Values.serviceAccountName }}
serviceAccountName: {{ quote . }}
{{- end }}
{{- with .Values.priorityClassName }}
priorityClassName: {{ quote . }}
{{- end }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end -}}

{{- define "freshet.container" -}}
name: freshet
image: {{ .Values.image | required "image is missing: push the one that `make dist` builds, and add --set image=NAME" | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end -}}
