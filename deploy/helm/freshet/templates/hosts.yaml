{{- $site := include "freshet.site" . | fromYaml -}}
{{- if eq $site.role "relay" -}}
{{- $hosts := .Values.hosts -}}
{{- $shards := int $hosts.shards -}}
{{- $role := dict "root" . "role" "host" "name" (print (trimSuffix "-relay" $site.name) "-host") "port" $site.port "values" $hosts -}}
{{ include "freshet.role" $role }}
{{- range until $shards }}
{{- $shard := printf "%d-of-%d" . $shards }}
{{- $labels := set (include "freshet.selector" $role | fromYaml) "freshet/shard" $shard }}
{{- /* Two relays tell a host of all the others. */}}
{{- $env := dict "FRESHET_REGION" $.Values.site "FRESHET_SHARD" (printf "%d/%d" . $shards) "FRESHET_RELAY" (slice $site.addresses 0 2 | join ",") }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {{ include "freshet.kept" (dict "name" (print $role.name "-" $shard) "labels" $labels) }}
spec:
  serviceName: {{ quote $role.name }}
  replicas: {{ int $hosts.copies }}
  podManagementPolicy: Parallel
  # A rolling update heeds no disruption budget, and would stop a second pod while one of a lower number is down.
  updateStrategy: {type: OnDelete}
  selector: {matchLabels: {{ toJson $labels }}}
  template:
    {{- include "freshet.node" (merge (dict "labels" $labels "env" $env) $role) | nindent 4 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        {{- include "freshet.claim" $hosts | nindent 8 }}
{{- end }}
{{- end }}
