{{- if .Values.monitoring.enabled -}}
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata: {name: {{ quote .Release.Name }}, labels: {{ toJson .Values.monitoring.labels }}}
spec:
  {{- .Files.Get "alerts.yaml" | fromYaml | toYaml | nindent 2 }}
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
{{- end }}
