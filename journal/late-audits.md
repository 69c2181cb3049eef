# An audit stays owed after its round

`known 38`, `55`, `57`, `59` and `62` of 0.5.0, which a model collected from the project's own records, and two leads.

## Problem

A forger can check its own answer and withhold it, and can cause the load that excuses it. A node that delays an honest site, or a host that drops its answers, leaves the same records.
[An allowance of 16](bugs/overload-excuses-withheld-answer.md) erred both ways: 18 delayed rounds suspended an honest site, and a forger that disrupted a whole round had unlimited draws.
Time cannot tell the two apart. The answer can: only the honest site has one that passes.

## Design

[Format version 6](../docs/formats/version-6.md#late-audits) keeps the audit owed, and deletes the allowance. The site completes it from its trace before it trains again.

| Question | Choice | Rejected |
|---|---|---|
| When is a timeout charged? | `audit_timeout` at once, and removed by the late audit. `round_timeout` with the site's next delta. | Charging both at once: a site with a recent offense would be suspended for a round by the nodes' delay. Deferring both: a silent site would be suspended a round later for no gain. |
| A site that has lost its files | It commits again, at the price of one offense, and a first one is excused. | Refusing its commitments until it declares the loss: one more message, for a bound that is one draw lower. |
| The remaining seeds | The round's own key, whose secret no longer reaches sites | The published secret: a forger could search offline for a first answer whose later challenges miss. A later round's key: a site whose answer was dropped would answer two seeds, which opens its columns. |
| Where are late answers stored? | Only their hashes, once each, before the next seed | Blobs: they would belong to one round and be named by another, in retention, backups, bundles and repair. |
| Who verifies? | The site sends the transcript to nodes of two regions, and stops when a majority reports the pass | The receiver asks a second region: a hostile receiver would acknowledge and drop that too. |
| Replay | It recomputes the standings from `late_audits`, and takes that list as given. | Verifying the answers again. The timeout itself rests on the same two regions' word, and neither changes a revision. |
| A rollback | The debt is in the standings, which the pool log carries. The site keeps its late answers [in a file](bugs/late-audit-keeps-offense.md), and sends them again after a recovery, before its next delta. | Logging each pass: a congested region would add an entry for each of its sites, and the log deletes no record. |

## Wrong guesses

- The first version kept the allowance for sites of 0.5.0. They cannot take part in version 6, so it was deleted.
- It passed in the simulator and failed on real nodes with a wrong Merkle root. A trace in memory shares the site's weights, which the round's update had changed in place. The late prover now reads the files.
- An abort in a pool of one region charges the verdicts that were reached before it, as a lead suspected. That is right, since a failed audit must not become free. But such a report must list the late audits too, or an honest site's next delta would forfeit its audit.
- The other lead, a forger that sends one byte while a region is excluded, still gets `round_timeout`. That is no longer an excuse.

## Results

| Case | Version 5 | Version 6 |
|---|---|---|
| Failed draws in 10,000 rounds, by the standings' rule | 148, or 10,000 if the forger disrupts each round | At most 29 |
| Rounds until a forger that overloads the API workers is suspended, in the simulator | 18 | 3 |
| An honest site that is delayed in 18 rounds | Suspended | No offense |

**Tests.** `tests/deterministic/test_late_audits.py`, `tests/protocol/test_standings.py`, and on three real nodes with both replays `tests/administration/test_late_audit.py`. Honest sites and forgers send late answers in the simulated schedules, except in the profile `recovery`.

## Cost

A timeout costs the site its answers again, uploaded twice, before its next training. It costs two nodes one evaluation each, and the round's base weights in memory meanwhile. A round without an owed audit pays nothing.
A site gives up after two more openings and 180 s. It then has an offense.
An `audit_timeout` that follows another offense suspends the site for the one round that lists its late audit.
