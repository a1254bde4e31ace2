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
{{- range $site.nodes }}
{{- $labels := set (include "freshet.selector" $role | fromYaml) "freshet/node" . }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {{ include "freshet.kept" (dict "name" (print "data-" .) "labels" $labels) }}
spec:
  {{- include "freshet.claim" $values | nindent 2 }}
---
# Each node has a set of its own, so that it mounts only its own key, and can be removed by itself. A ReplicaSet restarts
# nothing when its template changes. Its next pod cannot share the last one's machine, and so waits for the volume.
apiVersion: apps/v1
kind: ReplicaSet
metadata: {{ include "freshet.kept" (dict "name" . "labels" $labels) }}
spec:
  replicas: 1
  selector: {matchLabels: {{ toJson $labels }}}
  template:
    {{- include "freshet.node" (merge (dict "node" . "labels" $labels) $role) | nindent 4 }}
{{- end }}
