{{- if .Values.site.enabled }}
{{- $site := .Values.site }}
{{- $labels := include "coframe.labels" (list . "site") }}
{{- $sources := $site.logUrls }}
{{- range $site.logClaims }}
{{- $sources = append $sources (printf "/logs/%s" .) }}
{{- end }}
{{- if not $sources }}
{{- fail "set site.logClaims or site.logUrls" }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-site
  labels: {{- $labels | nindent 4 }}
spec:
  # Two processes with one key would sign two commitments for a round.
  replicas: 1
  # Otherwise an update waits for the old pod's readiness, which a notice ends.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "coframe.pod" . | nindent 6 }}
      volumes:
        - {name: temporary, emptyDir: {}}
        - name: invitation
          secret:
            secretName: {{ required "set site.invitationSecret" $site.invitationSecret | quote }}
            optional: true
            defaultMode: 288  # Octal 440.
        {{- range $index, $claim := $site.logClaims }}
        - {name: logs-{{ $index }}, persistentVolumeClaim: {claimName: {{ quote $claim }}, readOnly: true}}
        {{- end }}
      initContainers:
        - name: join
          # An interrupted join may have written site.toml. A repeated one then takes no option that the file has.
          command:
            - sh
            - -c
            - >-
              [ ! -e site/site.toml ] || set -- "$1" "$2";
              [ -e joined ] || { coframe site join "$@" && touch joined && sync joined .; }
            - sh
          args:
            - /invitation/invitation.json
            - --directory=site
            {{- range $sources }}
            - {{ printf "--data=%s" . | quote }}
            {{- end }}
            {{- range $site.joinArguments }}
            - {{ quote . }}
            {{- end }}
          resources: {{ toJson $site.resources }}
          {{- include "coframe.container" . | nindent 10 }}
            - {name: invitation, mountPath: /invitation, readOnly: true}
            {{- range $index, $claim := $site.logClaims }}
            - {name: logs-{{ $index }}, mountPath: /logs/{{ $claim }}, readOnly: true}
            {{- end }}
      containers:
        - name: site
          command: [coframe, site, run, --directory=site, --json, "--metrics-address=0.0.0.0:{{ $site.metricsPort }}"]
          resources: {{ toJson $site.resources }}
          ports: [{name: metrics, containerPort: {{ $site.metricsPort }}}]
          # No liveness probe: /health also fails while the pool is unreachable, which no restart repairs.
          readinessProbe:
            httpGet: {port: metrics, path: /health}
            timeoutSeconds: 5
          {{- include "coframe.container" . | nindent 10 }}
            {{- range $index, $claim := $site.logClaims }}
            - {name: logs-{{ $index }}, mountPath: /logs/{{ $claim }}, readOnly: true}
            {{- end }}
  volumeClaimTemplates:
    - {{- include "coframe.claim" (list . $site.storage) | nindent 6 }}
{{- end }}
