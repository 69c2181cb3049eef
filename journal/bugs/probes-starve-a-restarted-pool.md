# The probes of 1,000 idle sites kept a restarted pool down

`limits 1` of 0.5.0. **Found by:** a model testing large pools.

**How it showed.** Three nodes with one API worker each restarted under 1,000 idle sites. The pool did not resume in 189 s, and `pool status` failed.

**Cause.** A daemon had three node monitors. Each probed every 0.5 s, connected to every node after a delay of 0.6 s, and repeated a failed probe after 1 s. The accept queues grew to the probe's timeout, so the workers
made handshakes for clients that gave up. Probes also had no limit in an iteration of the event loop, and their connections evicted each other. Simulated sites shared a monitor, which hid all of this.

**Fix.** A site has one monitor, with backoff, and tolerates a delay while it is idle. A worker sheds closed and expired connections, bounds the probes of an iteration, and serves its connections before it accepts more.
Simulated sites run the daemon's polls and reports. [The journal](../crowds-of-sites.md) has each step and the results.

**Tests.** `tests/client/test_probe_rate.py`, `tests/site/test_simulated_load.py`, and `test_listener.py`, `test_request_slots.py` and `test_connection_guard.py` in `tests/node/`.

**Cost.** A site notices a silent node up to 1.5 s later, and up to 9 s later while it waits for a round or trains.

**A regression of the fix.** With `tls = false`, a busy node also shed the connection of a site that had sent a part of its upload and died, so its status lacked that attempt. `tests/node/test_late_uploads.py` failed under load. Only TLS connections are shed now.
