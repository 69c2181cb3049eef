# A connection that was evicted during its TLS handshake had no timeout

**IDs:** a lead of the core report. **Found by:** a model testing the core, by reading.

**How it showed.** Not run on the real system.

**Cause.** The guard forgot the oldest anonymous connection even if it had no transport to close yet.

**Fix.** It keeps such a connection in a second list, and closes it once it has one.

**Test.** `tests/node/test_connection_guard.py`

**Cost.** None.
