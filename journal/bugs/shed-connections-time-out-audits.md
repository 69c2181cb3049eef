# A node charged sites for the connections that it had shed

**Found by:** [a run of 4,000 sites](../release-at-full-size.md#4000-sites) with one node of three killed. It probably explains [an earlier run's two timeouts](../crowds-of-sites.md#a-round-of-4000-sites) too.

**How it showed.** 34 honest sites lost their delta to `audit_timeout`, and had an offense until their late audits. One had tried a node every 4 to 5 s since its receipt, and each attempt ended with a reset.

**Cause.** [An overloaded API worker closes a connection](probes-starve-a-restarted-pool.md) that has waited 4 s to be accepted. Credit came only from requests that a worker had read, so nobody counted that wait.

**Fix.** A worker that has shed such connections for 2 s reports a stall, which pauses every challenge timeout. It cannot credit single sites, since it never learns whose the connections were.
A single batch does not count: a worker that resumes from a pause sheds its whole queue, and that must not [delay the close](../headline.md#a-region-that-resumes-at-the-deadline).

**Tests.** `tests/node/test_transfer_monitor.py::test_worker_that_keeps_shedding_connections_reports_a_stall` and `tests/node/test_listener.py`

**Cost.** Whoever overloads one worker can use up a round's allowance. A forger's withheld answer is then a `round_timeout`, which [stays owed](../late-audits.md). An overload that lasts until the audits end still costs those sites their deltas.
