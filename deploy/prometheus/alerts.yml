# Every node reports the pool's values, so the pool's alerts aggregate over the job.
groups:
  - name: coframe-nodes
    rules:
      - alert: CoframeNodeUnavailable
        expr: up{job="coframe"} == 0 or coframe_node_available == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down, cut off, or refuses the scrape token."
      - alert: CoframeNodeSlow
        expr: max by (node) (coframe_peer_slow) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} lags behind the others. Check its disk, link and CPU."
      - alert: CoframeNodeComputesWrongly
        expr: max by (node) (coframe_wrong_result_round) > 0
        labels: {severity: critical}
        annotations:
          summary: "Other regions outvoted a result of node {{ $labels.node }} in round {{ $value }}. Test or replace it."
      - alert: CoframeQuorumLost
        expr: (sum(coframe_node_available) or vector(0)) * 2 <= count(up{job="coframe"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No majority of the nodes is available, so no delta can be saved.
      - alert: CoframeNoRoomForRound
        expr: coframe_node_has_capacity == 0 and coframe_node_available == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no capacity for a round."
      - alert: CoframeDiskFullWithinTwoDays
        expr: predict_linear(coframe_node_disk_free_bytes[6h], 2 * 86400) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} needs more disk, an archive or a retention window."
      - alert: CoframeBlobsLost
        expr: coframe_node_lost_blobs > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} can rebuild some blobs from neither the nodes nor the archive."
      - alert: CoframeRepairStalled
        expr: coframe_node_degraded_blobs > 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} sees blobs that would not survive the loss of a minority."
      - alert: CoframeBlobsUnchecked
        expr: coframe_node_blobs_checked == 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot check its blobs. Run `coframe pool status`."
      - alert: CoframeCertificateExpiresSoon
        expr: coframe_node_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within 30 days."
      - alert: CoframeServerErrors
        expr: >
          sum by (instance) (rate(coframe_http_requests_total{status=~"5.."}[15m]))
          > 0.05 * sum by (instance) (rate(coframe_http_requests_total[15m]))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} fails more than 5% of its requests."
      # Probes and polls far outnumber the uploads, so CoframeServerErrors can miss a node that fails every upload.
      - alert: CoframeUploadErrors
        expr: >
          sum by (instance, route) (rate(coframe_http_requests_total{route=~"/v1/rounds/.*/(payload|answers/.*)", status=~"5.."}[30m]))
          > 0.5 * sum by (instance, route) (rate(coframe_http_requests_total[30m]))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} fails most requests to {{ $labels.route }}."

  - name: coframe-pool
    rules:
      - alert: CoframeRoundOverdue
        expr: >
          max(coframe_round_age_seconds) > 2 * (max(coframe_round_interval_seconds) + max(coframe_round_deadline_seconds))
          and max(coframe_paused) == 0
        labels: {severity: critical}
        annotations:
          summary: No round has opened for far longer than the schedule allows. Run `coframe pool status`.
      - alert: CoframeRoundsStalled
        expr: max(coframe_round_overdue_seconds) > 60
        labels: {severity: critical}
        annotations:
          summary: A due round has not opened or ended. `coframe pool status` has the cause.
      - alert: CoframeWaitingForSites
        expr: max(coframe_recovering) == 1 or max(coframe_awaited_sites) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The pool waits for its sites to confirm its log. `coframe pool status` names them.
      # Without the pool's metrics, no other rule of this group can fire.
      - alert: CoframePoolStateUnknown
        expr: absent(coframe_paused) and on () max(coframe_node_available) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The nodes are available, but none can read the pool's state. Run `coframe pool status`.
      - alert: CoframeRoundsSkipped
        expr: max(coframe_rounds_since_revision) > 1 or max(increase(coframe_rounds_total{outcome="skipped"}[1h])) > 1.5
        labels: {severity: warning}
        annotations:
          summary: Several rounds were skipped in a row, or within an hour. Run `coframe pool explain --round N`.
      - alert: CoframeManyRefusals
        expr: >
          sum(max by (verdict) (coframe_last_round_deltas{verdict!="accepted"}))
          > 0.1 * sum(max by (verdict) (coframe_last_round_deltas))
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: More than 10% of the deltas are refused. Run `coframe pool explain`.
      - alert: CoframeModelRegressed
        expr: >
          max(avg_over_time(coframe_validation_ratio{steps="1"}[2h]))
          > max(avg_over_time(coframe_validation_ratio{steps="1"}[2h] offset 1d)) + 0.03
        labels: {severity: warning}
        annotations:
          summary: The validation error is higher than a day ago. Run `coframe pool explain`.
      - alert: CoframeModelFailsAtSites
        expr: sum(max by (finding) (coframe_sites_with_model_finding)) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Sites report that the model fails or got worse. `coframe pool explain` names them, with the remedy.
      - alert: CoframeModelIgnoresActions
        expr: max(coframe_shuffled_ratio) - max(coframe_validation_ratio{steps="1"}) < 0.05
        labels: {severity: warning}
        annotations:
          summary: Shuffling the actions hardly raises the error, so the model cannot plan.
