{{- if .Values.monitoring.enabled -}}
{{- $site := include "freshet.site" . | fromYaml -}}
{{- $expected := dict $site.role (len $site.nodes) -}}
{{- if eq $site.role "relay" }}{{ $_ := set $expected "host" (mul .Values.hosts.shards .Values.hosts.copies) }}{{ end -}}
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata: {name: {{ quote .Release.Name }}, labels: {{ toJson .Values.monitoring.labels }}}
spec:
  groups:
    {{- (.Files.Get "alerts.yaml" | fromYaml).groups | toYaml | nindent 4 }}
    # A pod without an address is no target, so nothing else would miss it.
    - name: freshet-pods
      rules:
        {{- range $role, $count := $expected }}
        - alert: FreshetPodsMissing
          expr: {{ printf "%d - (count(up{job=\"freshet-%s\", site=%q}) or vector(0)) > 0" (int $count) $role $.Values.site | quote }}
          for: 2m
          labels: {severity: warning, job: freshet-{{ $role }}, site: {{ quote $.Values.site }}}
          annotations:
            summary: {{ printf "In %s, {{ $value }} of the %d %s pods are missing." $.Values.site (int $count) $role | quote }}
            runbook: docs/kubernetes.md#what-the-chart-guards-against
        {{- end }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata: {name: {{ quote .Release.Name }}, labels: {{ toJson .Values.monitoring.labels }}}
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: freshet, app.kubernetes.io/instance: {{ quote .Release.Name }}}
  podMetricsEndpoints:
    - port: freshet
      scheme: https
      interval: 15s
      tlsConfig:
        serverName: node.freshet
        ca: {secret: {name: freshet-monitor, key: ca.crt}}
        cert: {secret: {name: freshet-monitor, key: tls.crt}}
        keySecret: {name: freshet-monitor, key: tls.key}
      # The alerts need these two labels.
      relabelings:
        - {targetLabel: job, sourceLabels: [__meta_kubernetes_pod_label_app_kubernetes_io_component], replacement: freshet-$1}
        - {targetLabel: site, replacement: {{ quote .Values.site }}}
        - {targetLabel: instance, sourceLabels: [__meta_kubernetes_pod_name]}
        - {targetLabel: instance, sourceLabels: [__meta_kubernetes_pod_label_freshet_node], regex: (.+)}
{{- end }}
