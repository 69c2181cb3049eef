# How many sites must store the log, and how many must answer

## The problem

Nodes that started from snapshots published a second revision 2, and undid an acknowledged revocation with every site online. Their disks were the only record of
what had been acknowledged, and a timeout of 10 s stood in for evidence. An earlier bounded model showed that no quorum of *commitments* prevents this, and that Flexible Paxos with
the sites as acceptors does: W sites store an entry before it is final, R sites answer a recovery, and W + R exceeds their number. That model had a fixed roster of honest
sites. A real pool starts with none, gains hundreds one at a time, and revokes them.

## The model

`tests/protocol/log_model.py` searches every interleaving breadth-first, and calls the real functions of `protocol/witnesses.py`. A snapshot of any state starts another run,
all runs continue side by side, and any message can be missed. A faulty site promises with an empty log and acknowledges every epoch, which covers both a liar and a lost disk.

| Bounds (`python -m tests.protocol.log_model`) | States | Fork |
|---|---|---|
| Three runs, three sites | 391,270 | None |
| Three runs, one of two sites replaced | 258,170 | None |
| Three runs, the only site replaced | 210,851 | None |
| Three runs, an empty roster | 364,575 | None |
| All sites revoked, and others enrolled | 2,390,321 | None |
| A batch replaces two of three sites | 2,959,782 | None |
| Enrollment, then a lower quorum | 469,473 | None |
| A faulty site of five, then of four | 417,492 | None |

A search with one faulty site of eight was stopped unfinished. The suite runs smaller bounds in about 20 core-seconds, and each weakened rule forks within a bound in which the real rules do not:

| Weakened rule | States to the fork | States of the real rules |
|---|---|---|
| W + R equals the site count | 2,445 | 5,879 |
| A promise is not kept | 4,371 | 5,879 |
| The longest log is adopted, and not the highest epoch | 2,740 | 5,517 |
| A resumed run appends no entry of its own (needs four runs) | 1,971 | 7,052 |
| A new set stores its own appointment | 683 | 21,296 |
| The first set stores all later entries | 10,960 | 21,296 |
| A recovery ignores an enrollment, a revocation or a lower quorum | 4,866, 14,536, 13,779 | 19,401, 26,825, 22,088 |
| A recovery asks only the newest set (needs three runs) | 2,000 | 5,245 |
| An empty roster needs no answer | 1,386 | 10,714 |
| A faulty site has no slack | 6,041 | 12,676 |

Three of these found no fork in the bounds that I first guessed, so a passing search means little without its weakened twin. The model has no discontinuities, hashes or compaction;
`tests/protocol/test_pool_log.py` and the deterministic simulator cover those.

## Who is a witness

| Option | Why it lost or won |
|---|---|
| The member table, with each entry counted in the roster before it | The first site to join is then the whole roster. If it never starts its daemon, the second join can never be final. |
| Every invited site | A pool with 400 invitations and 100 members could never restart: R would be 351. |
| Only the sites that answered recently | The best restarts. But with a quorum of 1, a round of site A followed by a round of site B stalls, since only A could appoint B. |
| The administrator as a permanent witness | With W = 1, R is everyone, so each restart would need an operator. |
| **A logged set of its own: the next round's roster, appointed once W of it are online** | One appointment covers any number of joins, and a set that never runs is never appointed. |

These were reasoned, not run. A joint phase as in Raft is not needed: the old set stores the appointment, the new set the entries after it, and a recovery asks both until the appointment is final.

## W, R and the slack

W must not exceed the round's quorum, or a round could publish and never become final. It must be below the site count, or one dead site could not be revoked. That fixes W at half of
the sites by default, so all slack must come from R. The table gives the probability that R sites answer at once if each does with probability 0.7 (30% straggle) or 0.9. It is binomial, not measured.

| Sites, quorum | W | Least R | **R = two thirds** (slack) | R for a hostile 30% |
|---|---|---|---|---|
| 1, 1 | 1 | 1: 0.70, 0.90 | 1 (0): the same | The same |
| 3, 3 | 2 | 2: 0.78, 0.97 | 2 (0): the same | The same |
| 6, 1 | 1 | 6: 0.12, 0.53 | 6 (0): the same | The same |
| 20, 10 | 10 | 11: 0.95, 1.00 | 14 (3): 0.61, 1.00 | 17: 0.11, 0.87 |
| 100, 50 | 50 | 51: 1.00, 1.00 | 67 (16): 0.78, 1.00 | 81: 0.01, 1.00 |
| 400, 200 | 200 | 201: 1.00, 1.00 | 267 (66): 0.93, 1.00 | 321: 0.00, 1.00 |
| 400, 280 | 267 | 134: 1.00, 1.00 | 267 (133): 0.93, 1.00 | 254: 1.00, 1.00 |

Two thirds is about the most that 30% of stragglers leave. A straggler only delays a recovery, since it has no timeout. A slack against a hostile 30% would let that same 30% block every restart
by staying silent, so the default tolerates a sixth; a quorum of two thirds raises that to a third. A lie matters only if the nodes lose their disks too. A site that knows that its log is lost abstains, and uses no slack.

A trial pool pays most. With a quorum of 1, any one site may be the only holder of a revision, so a restart needs all of them.

## What remains

- **A running pool that loses more than n − W witnesses for good stalls** until the root key signs a discontinuity. An automatic takeover would fork: disks from before it would resume with the old sites.
- **Disks from before the first appointment** resume on an administrator's answer. If no command of that administrator has seen the appointment, and none of the appointed sites is online, other sites can start a second chain.
  The model has this fork as a test. Requiring R of the invited sites would close it, but would block every pool that restarts while its first sites are joining.
- **Disks from before a discontinuity** can resume with the abandoned sites, if none of the others is online. The discontinuity says that the pool no longer waits for those sites; it cannot reach them.

## What a site waits for

My first design served each outcome at once, and had the site wait for the entry to become final. It lost for two reasons: the nodes would sign a revision that a recovery may replace, which gives a hostile site
a convincing proof of a fork; and each site would need a second round trip and fsync for the final index. Now the entry carries the unsigned header, the site downloads from that, and the nodes sign the revision once it is final.

Openings and skips do not wait, or a lone site below the quorum would hang and never get its verdict. So a recovery can drop an opening, and reuse its number. A site then records that round as lost and
takes part in its replacement. Two records for one round are evidence only within one epoch.

A site keeps its log in one checksummed file, and rewrites it for each entry. An appended file would be cheaper, but a truncated one looks like an older log, and its site would then promise what it has lost.
Not decoding an unchanged file again cut the CPU time of an entry from 6.8 to 4.7 ms at 0.7 MB, and from 23 to 13 ms at 3 MB (medians of 21, on a loaded machine).
