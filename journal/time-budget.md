# One time budget for a round

## Problem

Release 0.1.0 gave back every second that the coordinator cost a site, through five mechanisms with no common limit.

| Observation on the release | Cause |
|---|---|
| One honest site that uploaded 1 s before the deadline and answered slowly made rounds open every 120 s instead of 60 s. | Three answers could take twice the timeout each, after the deadline. A round that passed its next opening waited for the one after it. |
| One silent site and a node that paused for 3 s in every 12 kept a round closed until the pauses stopped. | Each loss of a node restarted every challenge timer. |
| One stalled connection cost a site its delta. | The site waited 120 s, the challenge 60 s. |
| An evaluation that always raises blocked its round. | The exception ended the core worker, which then evaluated the same delta again. |

The defaults allowed 720 + 120 + 360 s in an interval of 900 s. `docs/timing.md` states the rules that replaced them.

## Decisions

The rejected options in this table were dropped by reasoning; none was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Settings that do not fit | Nodes shorten them when a round opens. | Refusing them: every pool of the release has such settings, and would stop. Scaling all parts alike: a deadline of 48 s with the simulator's timeouts becomes 10 s in an interval of 60 s, against 32 s now. |
| A shortened challenge timeout | It is a guarantee, enforced only at the audits' cutoff. | Enforcing it always: at an interval of 60 s it is 4 s, which would suspend honest sites that delay nobody. |
| What a fault gives back | The union of the 5 s windows after each sign of a fault, plus the site's own measured waits | Restarting timers, with a cap: under a flapping node every silent forger would reach the cap, and escape suspension. |
| The latest close | Three whole timeouts and a third of the allowance before the cutoff | One timeout before it: a forger could be saved late, see a bad challenge, and let the cutoff end its audit with no offense. |
| A node's own pause | Its time stops, and it adopts a peer's. The gap counts against no site. | Separate clocks: pausing each node in turn delays all of them, although a majority always works. Wall clocks: an outage of the whole pool would use up the deadline. |
| A failing evaluation | Refused once a majority has failed three times | One node's word: a node with bad memory would drop honest deltas. |
| Abort | The API worker sets a flag in the round's state, then writes the verdicts and the report. | Leaving it to the controllers: they may be what crashes. |
| A stalled connection | The site retries after 10 s, and a newer answer replaces the one in progress. | The retry alone: the node would hold the site's answer lock for its own 30 s idle timeout. |

## Late writes

Settings and members were compared by value, so a late copy of a transaction committed once the old value had returned. Both now have a
generation. The obvious fix missed one case: if a revert has timed out but not yet committed, `revert --cancel` sees nothing to change.
So a write of equal settings also advances the generation.

## Result

`benchmarks/workloads/schedule.toml` has an interval of 60 s, four sites that upload 1 s before the deadline and answer 1 s before each timeout, a
silent site, a stale one, and a leader that flaps throughout. The host's load average was 20 to 70 on 32 cores. In one run of six rounds:

| Figure | Value |
|---|---|
| Gaps between openings | 60.13, 60.03, 60.04, 60.03, 60.04 s |
| Accepted deltas of `honest` and `slow_answers` sites | 36 of 36, and 24 of 24 |
| The silent site | `audit_timeout` three times, then suspended |

## Mistakes

The first abort closed the round with the ordinary write and no flag. A controller saw the closed round and ended it first, as `below_quorum`; with a
quorum it could have published. The first test aborted before the core worker had loaded the round, and so passed.

A stall was at first reported only in heartbeats. On an overloaded host, a node's API worker served while its core worker had not yet started, and a site
that waited there lost its delta. Transfer reports now carry the stall too.

The first key for the stored round time was `round_times/N`. The round's state is watched as the prefix `round`, so every worker failed 10 s
into a round. Most tests end sooner; two that do not found it.

## Format version 3: the deadline gets the time

Version 2 reserves 300 s of 900 after the deadline, because each answer could take 12 s of a core and has its own timeout. The answers of version 3 take
about a second and 2.5 MB.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The audit | One timeout of 60 s for the three answers | Three of 20 s: the last answer has 98% of the bytes, and the first reads the trace after a restart. |
| The extension | What is left over, 30 s by default | A guaranteed share, as before: every round would pay for the rare one below its quorum. |
| The reserve | 15 s of allowance and 15 s for publication | 30 s each: it would leave no extension. A round with its quorum has the extension as allowance too. |

`benchmarks/workloads/deadline.toml` ran in real time, with nine `full` sites at 3 Mbit/s whose uploads ended 1 s before the deadline. The leader was killed at 778 s, and
four of them sent their whole payload again, until 794.6 s. All answered as slowly as they may, the last at 846.3 s. All 12 deltas were accepted, and round 2 opened
900.09 s after round 1. An earlier run with no such site on the leader gave 6 of 6 and 900.10 s. Both were stopped in round 2, without replay.

## Delays that did not add up

With one node down and another's disk at 0.2 MB/s, 5 of 10 honest sites were suspended. Each had waited 63 s for a 503, and then waited again on the same node.
The timer kept only the longest wait on each node, so it charged the second one to the site. Workers now report each site's total, the timer adds the
increases, and the backoff after a node's failure counts too. The same workload then accepted 30 of 30 deltas. Requests under 0.25 s are not added, or a forger could collect
time with cheap requests and abandon its audit without an offense.

## Proxies

nginx takes `102 Processing` for the final reply. Dropping interim replies would make sites repeat requests that wait in a queue, and `X-Forwarded-For` is
not sent by default. So the request's header is hop-by-hop: the node honors it only if `Connection` names it, and every reverse proxy replaces `Connection`.
Sites of 0.2.0 therefore get no interim replies, and repeat a request that has waited 10 s. It keeps its priority.
