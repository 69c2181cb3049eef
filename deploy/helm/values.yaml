# docs/containers.md has the commands.

# Required: an image that the Dockerfile has built.
image: ""
imagePullSecrets: []
# A Secret whose keys become environment variables, such as the AWS_* ones of an archive or of s3:// logs.
environmentSecret: ""
storageClassName: ""
nodeSelector: {}
tolerations: []

# The nodes firstIndex to firstIndex + count - 1 of the pool.
nodes:
  count: 0
  firstIndex: 0
  # If this namespace has several releases with the pool's nodes: all their names, in the same order in each.
  # Their nodes then avoid each other's machines, and share the first release's disruption budget.
  releases: []
  # The first of the five ports, as in the `hosts` of `coframe pool init`.
  port: 7400
  # Each node gets the Service RELEASE-node-INDEX. Its host in `pool init` must resolve to it, also for the node itself.
  serviceType: LoadBalancer
  serviceAnnotations: {}
  storage: 500Gi
  resources:
    requests: {cpu: "8", memory: 16Gi}

site:
  enabled: false
  # A Secret with the key invitation.json. Only the first start reads it.
  invitationSecret: ""
  # Claims that are mounted read-only at /logs/CLAIM, and s3:// URLs. The first start writes them to site.toml.
  logClaims: []
  logUrls: []
  # Further options of `coframe site join`.
  joinArguments: []
  metricsPort: 9400
  storage: 50Gi
  resources:
    requests: {cpu: "4", memory: 8Gi}
