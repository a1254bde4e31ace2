{{- $site := include "freshet.site" . | fromYaml -}}
{{- $values := eq $site.role "origin" | ternary .Values.origin .Values.relays -}}
{{- $env := dict "FRESHET_CONFIG" "/config/freshet.yaml" -}}
{{- $role := dict "root" . "role" $site.role "name" $site.name "port" $site.port "values" $values "env" $env -}}
# Nodes read this again when it changes, so no checksum of it restarts them.
apiVersion: v1
kind: ConfigMap
metadata: {name: {{ quote .Release.Name }}}
data:
  freshet.yaml: {{ toYaml .Values.config | indent 2 | trim }}
---
{{ include "freshet.role" $role }}
{{- $selector := include "freshet.selector" $role | fromYaml | toJson }}
---
# maxUnavailable would count only the sets that have a pod, and so forget a node whose successor cannot be created.
# A node that is not ready may still vote, or feed hosts, so it goes only while all the others are ready.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ quote $site.name }}, labels: {{ $selector }}}
spec:
  minAvailable: {{ sub (len $site.nodes) 1 }}
  selector:
    matchLabels: {{ $selector }}
    matchExpressions: [{key: freshet/node, operator: In, values: {{ toJson $site.nodes }}}]
---
# A node that is no longer listed may still have its jobs, so only an operator stops it.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ print $site.name "-unlisted" | quote }}, labels: {{ $selector }}}
spec:
  maxUnavailable: 0
  selector:
    matchLabels: {{ $selector }}
    matchExpressions: [{key: freshet/node, operator: NotIn, values: {{ toJson $site.nodes }}}]
{{- range $site.nodes }}
{{- $labels := set (include "freshet.selector" $role | fromYaml) "freshet/node" . }}
{{- /* The modes of a claim cannot change. */}}
{{- $claim := lookup "v1" "PersistentVolumeClaim" $.Release.Namespace (print "data-" .) }}
{{- $modes := dig "spec" "accessModes" (list $.Values.accessMode) $claim }}
{{- /* By default, older kubelets skip fsGroup for this mode, so the volume stays root's. Kubernetes' issue 127170 has the details. */}}
{{- if and (not $claim) (has "ReadWriteOncePod" $modes) (semverCompare "<1.32.0-0" $.Capabilities.KubeVersion.Version) }}
  {{- fail (printf "%s could not write to a ReadWriteOncePod volume before Kubernetes 1.32: upgrade Kubernetes, or add --set accessMode=ReadWriteOnce" .) }}
{{- end }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {{ include "freshet.kept" (dict "name" (print "data-" .) "labels" $labels) }}
spec:
  {{- include "freshet.claim" (dict "values" $values "modes" $modes) | nindent 2 }}
---
# Each node has a set of its own, so that it mounts only its own key, and can be removed by itself. A ReplicaSet restarts
# nothing when its template changes. Its next pod may be created while the last still runs, and ReadWriteOncePod makes it wait.
apiVersion: apps/v1
kind: ReplicaSet
metadata: {{ include "freshet.kept" (dict "name" . "labels" $labels) }}
spec:
  replicas: 1
  selector: {matchLabels: {{ toJson $labels }}}
  template:
    {{- include "freshet.node" (merge (dict "node" . "labels" $labels) $role) | nindent 4 }}
{{- end }}
