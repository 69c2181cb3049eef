# `CoframeUploadErrors` missed the first round of failing uploads

- **ID:** operator-h 2. **Found by** a model testing the operator's tools.
- **How it showed:** with a read-only blob volume, the rule never became pending in Prometheus.
- **Cause:** a series with the count 0 was omitted, and `rate()` does not see the increase that creates a series.
- **Fix:** the upload routes always export their counts of 500, 503 and 507.
- **Test:** `tests/node/test_request_counters.py`.
- **Cost:** six more series on each node.
