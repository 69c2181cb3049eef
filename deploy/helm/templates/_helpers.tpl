{{/* Takes the root context and the component's name. */}}
{{- define "coframe.labels" -}}
app.kubernetes.io/name: coframe
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* Takes the names of releases. Selects the pods of their nodes. */}}
{{- define "coframe.nodeSelector" -}}
matchLabels:
  app.kubernetes.io/name: coframe
  app.kubernetes.io/component: node
matchExpressions:
  - {key: app.kubernetes.io/instance, operator: In, values: {{ toJson . }}}
{{- end }}

{{- define "coframe.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
nodeSelector: {{ toJson .Values.nodeSelector }}
tolerations: {{ toJson .Values.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 1000
  fsGroup: 1000
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/* Ends inside volumeMounts, which the caller may continue. */}}
{{- define "coframe.container" -}}
image: {{ required "set image to an image that the Dockerfile has built" .Values.image | quote }}
workingDir: /var/lib/coframe
{{- with .Values.environmentSecret }}
envFrom: [{secretRef: {name: {{ quote . }}}}]
{{- end }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: state, mountPath: /var/lib/coframe}
  - {name: temporary, mountPath: /tmp}
{{- end }}

{{/* Takes the root context and the size. The claim outlives the release. */}}
{{- define "coframe.claim" -}}
metadata: {name: state}
spec:
  accessModes: [ReadWriteOnce]
  {{- with (first .).Values.storageClassName }}
  storageClassName: {{ quote . }}
  {{- end }}
  resources: {requests: {storage: {{ last . | quote }}}}
{{- end }}
