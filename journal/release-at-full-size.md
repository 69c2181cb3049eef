# The release on separate machines

## The questions

They were written before the runs. One machine cannot answer either: five nodes alone need 40 cores, and [4,000 sites' own event loops lag there](crowds-of-sites.md#a-round-of-4000-sites).

1. [The last table](closing-at-full-size.md) predates the round copies, the owed answers and the regions' keys. Do 400 `full` sites across three regions still publish and replay with them, and what do they cost a round?
2. Two of 4,000 honest sites timed out when a node was killed, and that run ended before the round that would have removed their offenses. Does an honest site keep one?

## 400 sites across three regions

One run on d548ad6f, with [the headline's links](headline.md#method), five nodes and 15 client machines of 8 cores. It is `time-split.toml` with a new seed, 40 steps, no interval and `burst = true`.
**All 1,200 deltas were accepted, the checker was clean, and the live replay matched.**

| Seconds | Round 1: healthy, cold | Round 2: healthy | Round 3: region a paused at the peak |
|---|---|---|---|
| `overhead_s` (and its limit) | 9.3 (6.8) | 11.7 (9.5) | 10.4 (5.4) |
| From the last answer until 95% hold the revision | 4.4 (2.5) | 3.9 (2.5) | 5.8 (2.9) |
| The same in [three runs before those changes](closing-at-full-size.md#old-and-new-in-turn) | 3.7 to 5.0 | | 4.9 to 7.6 |
| `round_s`, from the burst's start | 53.7 | 53.2 | 58.7 |
| `ack_p99_s` | 4.2 | 4.0 | 25.9 |
| A first answer's request, median; before | 0.33; 0.22 | 0.48 | 0.68; 0.38 to 0.40 |

The closing is within its earlier range. **The uploads do not compare:** we set `burst` by mistake, so 90% of the sites began within about 10 s of its start. In an earlier run they began within 26 to 33 s of the opening. One or two nodes also lost over 3 cores to other tenants.
The slower answers may be that load, or the regions' keys. The 500-step headline was not repeated.

## 4,000 sites

`node-loss-4000.toml` with a new seed, on three nodes and eleven client machines of 8 cores. Node 0 was killed after 40% of round 2's receipts, and stayed down. Both live replays matched.

| | Round | Accepted | `round_s` | `ack_p99_s` | Cores that the two other nodes lost to other tenants |
|---|---|---|---|---|---|
| d548ad6f | 1 | 4,000 | 195 | 4.7 | 1.7 and 2.1 |
| | 2 | **3,966** | 388 | 102 | |
| | 3 | 4,000 | 311 | 85 | |
| With [the fix](bugs/shed-connections-time-out-audits.md) | 1 | 4,000 | 211 | 10 | 0.6 and 1.4 |
| | 2 | 4,000 | 172 | 8.6 | |

**In the first run, 34 honest sites got `audit_timeout`.** Both nodes logged a late audit for each, and none was suspended after round 3. The cause was a bug: the nodes closed those sites' connections unanswered, and charged them the time.
The second run had no timeout. It does not show what the fix gains, because its nodes had more cores and were far less overloaded.
