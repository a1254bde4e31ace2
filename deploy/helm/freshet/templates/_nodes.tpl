{{/* The StatefulSet, Service and disruption budget of one role. Takes what freshet.site gives, and the root, the role's values and its env. */}}
{{- define "freshet.nodes" -}}
{{- $selector := include "freshet.selector" . | fromYaml | toJson -}}
{{- $isListed := ne .role "host" -}}
apiVersion: v1
kind: Service
metadata: {name: {{ quote .name }}, labels: {{ $selector }}}
spec:
  clusterIP: None
  # A node is ready only once it has reached its peers, so their names must resolve before that.
  publishNotReadyAddresses: true
  selector: {{ $selector }}
  ports: [{name: freshet, port: {{ .port }}}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ quote .name }}, labels: {{ $selector }}}
spec:
  maxUnavailable: 1
  {{- if not $isListed }}
  # A host that is not ready answers no lookup. An origin node or relay that is not ready may still vote, or feed hosts.
  unhealthyPodEvictionPolicy: AlwaysAllow
  {{- end }}
  selector: {matchLabels: {{ $selector }}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: {{ quote .name }}, labels: {{ $selector }}}
spec:
  serviceName: {{ quote .name }}
  replicas: {{ .count }}
  ordinals: {start: {{ .start }}}
  podManagementPolicy: Parallel
  # A rolling update heeds no disruption budget, and would stop a second pod while one of a lower number is down.
  updateStrategy: {type: OnDelete}
  selector: {matchLabels: {{ $selector }}}
  template:
    metadata: {labels: {{ $selector }}}
    spec:
      {{- include "freshet.pod" .root | nindent 6 }}
      # A relay or host drains, and then saves all its rows.
      terminationGracePeriodSeconds: 600
      nodeSelector: {{ toJson .values.nodeSelector }}
      tolerations: {{ toJson .values.tolerations }}
      affinity:
        podAntiAffinity:
          {{- $apart := dict "topologyKey" .root.Values.failureDomain "labelSelector" (dict "matchLabels" (fromJson $selector)) | toJson }}
          {{- if $isListed }}
          requiredDuringSchedulingIgnoredDuringExecution: [{{ $apart }}]
          {{- else }}
          preferredDuringSchedulingIgnoredDuringExecution: [{weight: 100, podAffinityTerm: {{ $apart }}}]
          {{- end }}
      containers:
        - {{ include "freshet.container" .root | nindent 10 | trim }}
          args: [{{ .role }}]
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: FRESHET_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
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
            {{- if $isListed }}
            - {name: config, mountPath: /config, readOnly: true}
            {{- end }}
      volumes:
        - name: tls
          secret:
            secretName: freshet-{{ .role }}
            {{- if $isListed }}
            items:
              {{- range $i := until (int .count) }}
              {{- $node := printf "%s-%d" $.name (add $.start $i) }}
              {{- range list "ca.crt" "tls.crt" "tls.key" }}
              - {key: {{ $node }}.{{ . }}, path: {{ $node }}/{{ . }}}
              {{- end }}
              {{- end }}
        - {name: config, configMap: {name: {{ quote .root.Release.Name }}}}
            {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .values.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ quote .values.storage }}}}
{{- end -}}
