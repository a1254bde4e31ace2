{{/* The Service that the pods of one role share. Takes the root, and the role with its name and port. */}}
{{- define "freshet.role" -}}
{{- $selector := include "freshet.selector" . | fromYaml | toJson -}}
apiVersion: v1
kind: Service
metadata: {name: {{ quote .name }}, labels: {{ $selector }}}
spec:
  clusterIP: None
  # A node is ready only once it has reached its peers, so their names must resolve before that.
  publishNotReadyAddresses: true
  selector: {{ $selector }}
  ports: [{name: freshet, port: {{ .port }}}]
{{- end -}}

{{/*
The metadata of what runs a node or holds its folder. Takes a name and labels. Helm deletes neither: a node that is no
longer listed, or a host of the old shards, must run until its successor is ready, and only an operator can tell when that is.
*/}}
{{- define "freshet.kept" -}}
{name: {{ quote .name }}, labels: {{ toJson .labels }}, annotations: {helm.sh/resource-policy: keep}}
{{- end -}}

{{/* The spec of a node's volume claim. Takes its role's values, and the access modes. */}}
{{- define "freshet.claim" -}}
accessModes: {{ toJson .modes }}
{{- with .values.storageClass }}
storageClassName: {{ quote . }}
{{- end }}
resources: {requests: {storage: {{ quote .values.storage }}}}
{{- end -}}

{{/* The template of a node's pod. Takes what freshet.role does, the role's values, the pod's labels and env, and a listed node's name. */}}
{{- define "freshet.node" -}}
metadata: {labels: {{ toJson .labels }}, annotations: {{ toJson .root.Values.podAnnotations }}}
spec:
  {{- include "freshet.pod" .root | nindent 2 }}
  # A relay or host drains, and then saves all its rows.
  terminationGracePeriodSeconds: 600
  nodeSelector: {{ toJson .values.nodeSelector }}
  tolerations: {{ toJson .values.tolerations }}
  {{- $domain := .root.Values.failureDomain }}
  {{- if .node }}
  hostname: {{ quote .node }}
  subdomain: {{ quote .name }}
  affinity:
    podAntiAffinity:
      requiredDuringSchedulingIgnoredDuringExecution:
        - {topologyKey: {{ quote $domain }}, labelSelector: {matchLabels: {{ include "freshet.selector" . | fromYaml | toJson }}}}
  {{- else }}
  {{- $sameShard := dict "matchLabels" .labels | toJson }}
  # No place may have all of a shard's hosts, and each avoids the others where it can.
  topologySpreadConstraints:
    - topologyKey: {{ quote $domain }}
      labelSelector: {{ $sameShard }}
      maxSkew: {{ max 1 (sub .values.copies 1) }}
      minDomains: 2
      whenUnsatisfiable: DoNotSchedule
  affinity:
    podAntiAffinity:
      preferredDuringSchedulingIgnoredDuringExecution:
        - {weight: 100, podAffinityTerm: {topologyKey: {{ quote $domain }}, labelSelector: {{ $sameShard }}}}
  {{- end }}
  containers:
    - {{ include "freshet.container" .root | nindent 6 | trim }}
      args: [{{ .role }}]
      env:
        - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
        {{- if .node }}
        - {name: FRESHET_NAME, value: {{ quote .node }}}
        {{- else }}
        - {name: FRESHET_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
        {{- end }}
        - {name: FRESHET_TLS, value: /tls}
        - {name: FRESHET_LISTEN, value: "[$(POD_IP)]:{{ .port }}"}
        - {name: FRESHET_DATA, value: /data}
        - {name: FRESHET_LOG_FORMAT, value: json}
        {{- range $name, $value := .env }}
        - {name: {{ $name }}, value: {{ quote $value }}}
        {{- end }}
      ports: [{name: freshet, containerPort: {{ .port }}}]
      resources: {{ toJson .values.resources }}
      # An origin node answers nothing until it has checked its whole log. This allows an hour.
      startupProbe: {exec: {command: [freshet, probe, live]}, periodSeconds: 5, timeoutSeconds: 5, failureThreshold: 720}
      livenessProbe: {exec: {command: [freshet, probe, live]}, periodSeconds: 20, timeoutSeconds: 15, failureThreshold: 6}
      readinessProbe: {exec: {command: [freshet, probe, ready]}, periodSeconds: 5, timeoutSeconds: 5}
      volumeMounts:
        - {name: data, mountPath: /data}
        - {name: tls, mountPath: /tls, readOnly: true}
        {{- if .node }}
        - {name: config, mountPath: /config, readOnly: true}
        {{- end }}
  volumes:
    {{- if .node }}
    - {name: data, persistentVolumeClaim: {claimName: data-{{ .node }}}}
    - {name: tls, secret: {secretName: freshet-node-{{ .node }}}}
    - {name: config, configMap: {name: {{ quote .root.Release.Name }}}}
    {{- else }}
    - {name: tls, secret: {secretName: freshet-host}}
    {{- end }}
{{- end -}}
