{{- if not (or .Values.nodes.count .Values.site.enabled) }}
{{- fail "set nodes.count or site.enabled" }}
{{- end }}
{{- if .Values.nodes.count }}
{{- $nodes := .Values.nodes }}
{{- $labels := include "coframe.labels" (list . "node") }}
{{- $releases := $nodes.releases | default (list .Release.Name) }}
{{- if not (has .Release.Name $releases) }}
{{- fail (printf "nodes.releases must include this release, %s" .Release.Name) }}
{{- end }}
{{- $selector := include "coframe.nodeSelector" $releases }}
{{- $portNames := list "api" "blobs" "control" "supervisor" "raft" }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-node
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: {{ $nodes.count }}
  ordinals: {start: {{ $nodes.firstIndex }}}
  # No node is ready before the others run.
  podManagementPolicy: Parallel
  # A rolling update would delete a pod while a node of any region is down.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "coframe.pod" . | nindent 6 }}
      terminationGracePeriodSeconds: 15
      # The pause container then reaps orphaned processes.
      shareProcessNamespace: true
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {{- $selector | nindent 16 }}
      volumes: [{name: temporary, emptyDir: {}}]
      initContainers:
        # A node directory holds the genesis weights, which exceed a Secret's 1 MiB.
        - name: install
          command: [sh, -c, "until [ -d node ]; do sleep 1; done"]
          {{- include "coframe.container" . | nindent 10 }}
      containers:
        - name: node
          command: [coframe, node, run, node]
          resources: {{ toJson $nodes.resources }}
          ports:
            {{- range $offset, $name := $portNames }}
            - {name: {{ $name }}, containerPort: {{ add $nodes.port $offset }}}
            {{- end }}
          # No liveness probe: the supervisor restarts its workers, and a node without a quorum must keep running.
          readinessProbe:
            httpGet: {scheme: HTTPS, port: api, path: /ready}
            periodSeconds: 5
            timeoutSeconds: 3
          {{- include "coframe.container" . | nindent 10 }}
  volumeClaimTemplates:
    - {{- include "coframe.claim" (list . $nodes.storage) | nindent 6 }}
{{- /* A pod that two budgets select cannot be evicted. */}}
{{- if eq .Release.Name (first $releases) }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-node
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector: {{- $selector | nindent 4 }}
{{- end }}
{{- range $index := untilStep (int $nodes.firstIndex) (int (add $nodes.firstIndex $nodes.count)) 1 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-node-{{ $index }}
  labels: {{- $labels | nindent 4 }}
  annotations: {{ toJson $nodes.serviceAnnotations }}
spec:
  type: {{ $nodes.serviceType }}
  # The nodes need each other to become ready.
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: {{ $.Release.Name }}-node-{{ $index }}}
  ports:
    {{- range $offset, $name := $portNames }}
    - {name: {{ $name }}, port: {{ add $nodes.port $offset }}, targetPort: {{ $name }}}
    {{- end }}
{{- end }}
{{- end }}
