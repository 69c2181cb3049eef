# Create the two files with:
#   coframe pool token --credentials DIRECTORY --hours 8760 --output coframe.token --ca-certificate coframe-ca.pem
# Use a viewer that exists only for Prometheus (`coframe pool enroll NAME --role viewer`): its key reads no delta.
rule_files:
  - alerts.yml

scrape_configs:
  - job_name: coframe
    scrape_interval: 30s
    scheme: https
    authorization:
      credentials_file: coframe.token
    tls_config:
      ca_file: coframe-ca.pem
    static_configs:
      # The API port of each node.
      - targets: [node0.example.org:7400, node1.example.org:7400, node2.example.org:7400]
