# The disk gauges ignored `capacity_bytes`

**IDs:** a lead. **Found by:** a model testing the pool.

**How it showed.** A node with `capacity_bytes = 50_000_000` reported 66 GB free. The example alert `CoframeDiskFullWithinTwoDays` extrapolates that gauge, so it could not warn before the pool stopped. `pool status` and the dashboard showed the same number.

**Cause.** The node's health measured only the file system.

**Fix.** It takes the blob volume's size and free space from the monitor that admits the writes. The alert rule is unchanged, and was not run in Prometheus.

**Test.** `tests/node/test_disk_usage.py::test_health_reports_capacity_bytes_as_the_size_of_the_blob_volume`.

**Cost.** With `capacity_bytes`, a health request can wait up to 1 s for a scan of the blob directory.
