# Three nodes on one host, for a trial. docs/containers.md has the commands.
name: coframe

x-image: &image
  build: ..
  init: true

x-node: &node
  <<: *image
  command: [node, run, .]
  restart: unless-stopped
  stop_grace_period: 15s
  ulimits:
    nofile: 1048576
    core: 0  # A core dump would contain the pool's signing key.

services:
  admin:
    <<: *image
    profiles: [tools]
    environment:
      COFRAME_CREDENTIALS: pool/admin
    volumes: ["state:/var/lib/coframe"]
  # A node sees only its own directory, and not the certificate authorities or the administrator's key.
  node-a:
    <<: *node
    ports: ["127.0.0.1:7400:7400"]
    volumes: [{type: volume, source: state, target: /var/lib/coframe, volume: {subpath: pool/node-0}}]
  node-b:
    <<: *node
    volumes: [{type: volume, source: state, target: /var/lib/coframe, volume: {subpath: pool/node-1}}]
  node-c:
    <<: *node
    volumes: [{type: volume, source: state, target: /var/lib/coframe, volume: {subpath: pool/node-2}}]

volumes:
  state:
