{{- $site := include "freshet.site" . | fromYaml -}}
{{- if and (eq $site.role "relay") .Values.hosts.copies -}}
{{- $hosts := .Values.hosts -}}
{{- /* Two relays tell a host of all the others, so adding more restarts no host. */ -}}
{{- $env := dict "FRESHET_REGION" .Values.site "FRESHET_SHARD" (print "ordinal/" $hosts.shards) "FRESHET_RELAY" (slice $site.addresses 0 2 | join ",") "FRESHET_TLS" "/tls" -}}
{{- $name := print (trimSuffix "-relay" $site.name) "-host" -}}
{{ include "freshet.nodes" (dict "root" . "values" $hosts "env" $env "role" "host" "name" $name "start" 0 "count" (mul $hosts.shards $hosts.copies) "port" $site.port) }}
{{- end }}
