# For `coframe site run --metrics-address HOST:PORT`, scraped as the job coframe-site.
groups:
  - name: coframe-site
    rules:
      - alert: CoframeSiteDown
        expr: up{job="coframe-site"} == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The site {{ $labels.instance }} is not running, or its metrics are unreachable."
      - alert: CoframeSiteCannotReachPool
        expr: time() - coframe_site_pool_contact_timestamp_seconds > 120
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "No node accepts requests of {{ $labels.instance }}. Check its network, clock and key."
      - alert: CoframeSiteNeedsAttention
        expr: coframe_site_notices > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "`coframe site status` on {{ $labels.instance }} has a problem and its remedy."
      - alert: CoframeSiteNotContributing
        expr: coframe_site_rounds_since_accepted >= 4
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} had no accepted delta in {{ $value }} rounds. Run `coframe site status`."
      - alert: CoframeSiteRefillStalled
        expr: coframe_site_refill_stalled == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} loads no new transitions. Run `coframe site status`."
      - alert: CoframeSiteModelFails
        expr: coframe_site_model_finding == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The published model fails or has become worse at {{ $labels.instance }}."
      - alert: CoframeSiteHasEvidence
        expr: coframe_site_evidence_files > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has proof that the pool broke a promise."
      - alert: CoframeSiteDiskLow
        expr: coframe_site_disk_free_bytes < 1e9
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has less than 1 GB of free disk space."
      - alert: CoframePoolSkipsRounds
        expr: coframe_site_pool_skipped_rounds >= 10
        labels: {severity: warning}
        annotations:
          summary: Half of the pool's recent rounds published no revision. Ask its administrator.
