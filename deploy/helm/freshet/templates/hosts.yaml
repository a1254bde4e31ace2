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
{{- $name := print $role.name "-" $shard }}
{{- /* A StatefulSet runs one pod of each name, so its volumes need be no locks. */}}
{{- $claim := include "freshet.claim" (dict "values" $hosts "modes" (list "ReadWriteOnce")) | fromYaml }}
{{- $set := lookup "apps/v1" "StatefulSet" $.Release.Namespace $name }}
{{- $running := dig "spec" "replicas" 0 $set | int }}
{{- if gt $running (int $hosts.copies) }}
  {{- fail (printf "this would stop hosts of %s, which has %d: add --set hosts.copies=%d, or follow \"fewer hosts\" in docs/kubernetes.md" $name $running $running) }}
{{- end }}
{{- range until (int $hosts.copies) }}
{{- $claimName := printf "data-%s-%d" $name . }}
{{- $old := lookup "v1" "PersistentVolumeClaim" $.Release.Namespace $claimName }}
{{- /* Helm refuses to take over a claim that the set has made, so such a one is left alone until it must grow. */}}
{{- $isHelms := dig "metadata" "annotations" "meta.helm.sh/release-name" "" $old }}
{{- if or $isHelms (ne (dig "spec" "resources" "requests" "storage" "" $old) $hosts.storage) }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {{ include "freshet.kept" (dict "name" $claimName "labels" $labels) }}
spec: {{ toJson $claim }}
{{- end }}
{{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{ include "freshet.kept" (dict "name" $name "labels" $labels) }}
spec:
  maxUnavailable: 1
  # A host that is not ready answers no lookup.
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector: {matchLabels: {{ toJson $labels }}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {{ include "freshet.kept" (dict "name" $name "labels" $labels) }}
spec:
  serviceName: {{ quote $role.name }}
  replicas: {{ int $hosts.copies }}
  podManagementPolicy: Parallel
  # A rolling update heeds no disruption budget, and would stop a second pod while one of a lower number is down.
  updateStrategy: {type: OnDelete}
  selector: {matchLabels: {{ toJson $labels }}}
  template:
    {{- include "freshet.node" (merge (dict "labels" $labels "env" $env) $role) | nindent 4 }}
  # This cannot change, so the claims above are what grows.
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {{ dig "spec" "volumeClaimTemplates" (list (dict "spec" $claim)) $set | first | dig "spec" nil | toJson }}
{{- end }}
{{- end }}
