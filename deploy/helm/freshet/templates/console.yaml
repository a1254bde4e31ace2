{{- if eq (include "freshet.site" . | fromYaml).role "origin" -}}
{{- $selector := include "freshet.selector" (dict "root" . "role" "console") | fromYaml | toJson -}}
# Serves the status page on its loopback, for kubectl port-forward, and is where kubectl exec runs an operator's commands.
apiVersion: apps/v1
kind: Deployment
metadata: {name: {{ .Release.Name }}-console, labels: {{ $selector }}}
spec:
  selector: {matchLabels: {{ $selector }}}
  template:
    metadata: {labels: {{ $selector }}, annotations: {{ toJson .Values.podAnnotations }}}
    spec:
      {{- include "freshet.pod" . | nindent 6 }}
      containers:
        - {{ include "freshet.container" . | nindent 10 | trim }}
          args: [watch, --config, freshet.yaml]
          workingDir: /config
          env: [{name: FRESHET_TLS, value: /tls}]
          envFrom: [{secretRef: {name: freshet-s3, optional: true}}]
          volumeMounts:
            - {name: config, mountPath: /config, readOnly: true}
            - {name: tls, mountPath: /tls, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: config, configMap: {name: {{ quote .Release.Name }}}}
        - {name: tls, secret: {secretName: freshet-operator}}
        - {name: tmp, emptyDir: {}}
{{- end }}
