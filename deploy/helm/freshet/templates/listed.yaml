{{- $site := include "freshet.site" . | fromYaml -}}
{{- $values := eq $site.role "origin" | ternary .Values.origin .Values.relays -}}
{{- $env := dict "FRESHET_CONFIG" "/config/freshet.yaml" "FRESHET_TLS" "/tls/$(FRESHET_NAME)" -}}
# Nodes read this again when it changes, so no checksum of it restarts them.
apiVersion: v1
kind: ConfigMap
metadata: {name: {{ quote .Release.Name }}}
data:
  freshet.yaml: {{ toYaml .Values.config | indent 2 | trim }}
---
{{ include "freshet.nodes" (merge (dict "root" . "values" $values "env" $env) $site) }}
