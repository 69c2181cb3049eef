# Partly fixed: anonymous connections stalled a node with less than a core

**Found by:** a model reading the project's own records (`known 40` of 0.5.0).

**How it showed.** Once in four runs, beside ten other pools, 1,500 connections made sites wait 49 s. With the node pinned to a core beside nine busy processes, it shows in every run.

**Cause.** There were two. Waiting connections got their handshakes in order of arrival, and expired after 4 s, so a site had one chance in hundreds. And each iteration of the event loop started 16 handshakes, which on a starved core delayed every step of a member's request.

**Fix.** The worker takes the waiting connections from the kernel, and serves their source addresses in turn. After 100 refusals of strangers within 10 s, it starts one handshake in each iteration, while 16 of the last 24 connections were refused.

[`anonymous_connections.py`](../../benchmarks/cases/anonymous_connections.py) times one submission with its three answers, over TLS, at one API worker. 1,500 connections from another loopback address send malformed joins: repeatedly (*persistent*), or one for each connection (*reconnecting*).
Each figure is one run, on a busy machine. Without those connections the site takes 0.1 s on one core, and 0.9 s beside the busy processes.

| Seconds | One core, reconnecting | 0.2 cores, persistent | 0.2 cores, reconnecting |
|---|---|---|---|
| Before (from the site's address, which made no difference then) | 16.4 | over 60 | over 60 |
| Addresses in turn | 4.7 | over 60 | over 60 |
| And always one handshake an iteration | 0.2 | 10.5 | 7.4 |
| And two during a flood (other tests left the node 0.13 to 0.15 cores) | 0.6 | 41.0 | 30.8 |
| **And one during a flood** | 0.6 | 21.7 | 8.6 |
| The same, from the site's own address | | | 47.0 |

On one core, persistent connections never delayed the site. I expected the order alone to suffice, and it did not. Always one handshake lost, since [the sites that leave a failed node](../upload-scheduler.md) need the batches.
So did small batches for any address with a long queue, by reading: that is every load balancer after a failover.

**Two regressions,** found by a model that tested this fix, and in no release:

- The refusals alone counted as a flood, so a few persistent connections brought back [the slow accepts](../upload-scheduler.md#a-retry-storm-delayed-honest-sites-in-the-listen-queue). The condition on the last 24 connections is the fix.
  On one core, 1,200 connections polled `/health` to lengthen the iterations, 20 repeated a refused join, and 200 new ones from one address each needed a probe's reply.
  They took 2.1 s on the code before this fix, over 25 s with it (451 resets), and 5.7 s with the condition (48 resets), one run each. The first 24 still get one handshake an iteration.
  With the condition, the table's bold row is 1.0 to 2.3 s (three runs), 27.4 s and 12.9 s.
- With a limit of 4,096 file descriptors, the queue exhausted them. It now takes at most a quarter.

**Cost.** Up to 4,096 more file descriptors for each worker. While most connecting sites have unknown keys, as after a restore, their refusals slow the handshakes too. Neither was measured with 1,000 sites.

**Open.** A site that shares its address with the strangers, as behind a load balancer, cannot be told from them before its handshake. Nor does the order help against many addresses. A flood that sends no request gets the full batches.

**Tests.** In `tests/node/test_listener.py`: `test_connections_of_one_address_do_not_delay_that_of_another`, `test_worker_is_flooded_while_it_refuses_many_strangers`, `test_flood_ends_once_a_third_of_the_connections_are_not_refused`, `test_queue_takes_at_most_a_quarter_of_the_file_descriptors` and the first test. They count positions and iterations. What stays open is a latency, which has only the script.
