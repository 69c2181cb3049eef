# One log and one procedure for every start without a quorum

[The quorums](witness-quorums.md) have their own entry. This one is about the nodes.

## The problem

Three scripts on real processes showed what 0.4.0 lost. Nodes from snapshots published a second revision 2. A snapshot of the open round undid a revocation and dropped a delta
with a receipt, with every site online. A restore reused a revision number once its holder was revoked. Seven mechanisms each patched a part: the start check, the rollback proof,
trusted disks, the reconciliation, checkpoints, roster adoption and key certificates. They had no common order, a timeout of 10 s decided safety, and the pool's state was an English sentence that regular expressions parsed.

All three scripts now pass. The change deleted 2,348 source lines and added 2,903, the sites' part included, so the code did not shrink. What shrank is the number of rules: no record has a merge rule any more.

## Decisions

Only the first row was measured against its alternative. The others were reasoned.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When is a revision served? | Once its entry is final. The entry names it, so the download overlaps the wait. | At once: the nodes would sign what a recovery may replace. |
| What does an entry hold? | The transaction's puts. A recovery replays them and writes the difference to the store, which also undoes an abandoned suffix. | Typed changes, each with an apply function: the merge rules again. |
| When is it written? | In the write's own transaction, which compares one record, `log/state`. | Afterwards, by a logger: it would batch joins, but a command could return before its entry exists. |
| Where does an uploaded log wait? | Entries are keyed by index and hash, so they are stored beside the current ones, and one write moves the head. | A blob that the mode names: a second form of the log, which nothing would collect. |
| How are acknowledgments counted? | The long poll is the acknowledgment. Each API worker group-commits them, and stops once the entry is final. | A bitmap for each worker: fewer bytes, but a second format beside the promises, and state to restore after a restart. |
| Who makes a recovery's steps? | Any node. Each write advances the sequence, so only one attempt continues. | Idempotent steps on all nodes. One node that failed to read a blob could end a round as lost while another continued it. |
| A snapshot | One entry, and the nodes delete all before it. | Several entries, which every reader would have to treat as one. 30,000 members encode to 3.8 of the permitted 4 MB. |
| Writes during a recovery | Only revocations and pauses, held and applied to whichever log is adopted. | All writes, merged field by field: a stale administrator key could enroll a reader. None: a stolen key could not be revoked. |
| Reports that only lost disks had | Placeholders, with the standings from the log. | Logging the reports: 2.5 kB for each site, sent to each site. |

The first appointment of sites increments the era. Without that, a backup from before it, resumed on the administrator's answer, would outrank the log that has the revisions.

## Cost

One machine, four cores for nodes and clients together, beside other load.

`overhead_s` of 40 `small` sites with 20 steps on three nodes, three alternating runs of four rounds. The second row only removes the wait in the outcome's handler, so it still pays for the entries and acknowledgments.

| | Median | Range |
|---|---|---|
| The outcome waits for finality | 0.74 s | 0.50 to 1.05 s |
| It does not | 0.76 s | 0.63 to 1.07 s |

The wait is below the noise there. Between regions it is one metadata read, two commits and a site's round trip; that was not measured.

`benchmarks/rounds/log_finality.py`, one run each, with one API worker a node and all witnesses in one process without disks:

| Sites, nodes | All joins | Write until final, median and worst of 5 | Restart until the API answers, and until the pool serves |
|---|---|---|---|
| 400, 1 | 4.2 s | 0.49, 0.61 s | 4.7, 5.5 s |
| 400, 3 | 7.4 s | 0.47, 0.61 s | 8.0, 8.9 s |

With 2,000 sites one entry was final after about 2.5 s, and cost the API workers 0.8 ms for each site. The clients' process was the bottleneck: it had used 106 core-seconds before the first timed write.
Runs with 2,000 and 4,000 sites did not reach their restart within 170 and 280 s, so those sizes are not measured further.

A snapshot of 400 members is 115 kB, of which 40 kB is content, and one of 4,000 is 1.0 MB. An outcome for 400 sites is 10.5 kB.

## What went wrong

- **I took the first 4 s to finality for a busy loop.** It was the benchmark: each of its clients probed the nodes during its long poll. One shared monitor took the API worker's idle load from 0.6 to 0.1 cores.
- **A revocation during a recovery waited for the log's adoption.** That passed until restored nodes got keys of their own, and so could not decrypt the log before `pool reconcile`. The third script found it. The request now writes the stored records itself.
- **Entries became most of a single node's database,** so one changed bit would usually have hit a record without a second copy, and required a restore. A damaged entry is now emptied, and a snapshot replaces it.
- **An earlier draft served from the newest final snapshot.** A pool that skips rounds without W sites would then grow its log beyond the reply limit.
- **"A pool without a log has no witness to ask" was a fork.** The first start on an outdated disk of 0.4.0 continued from its head beside a site that held the next revision, which 0.4.0 had caught.
  Until its next revision, such a pool now asks each witness for later headers, and opens no round before W have answered. Waiting for R would make the upgrade wait for most operators.
  A child of the head starts the usual recovery. My first fix let the administrator's answer end that recovery, and its test hung once, probably because no command was running. It now awaits the site that sent the header, which also has the weights.
- **A backup from before the first appointment resumed on the administrator's answer,** before any site could connect, and reissued a round. Such a restore now awaits every joined or invited site, or a later log.

## What remains

- Between the upgrade and the next revision, an enrolled site that has stolen the earlier shared key can forge a later header of the old format.
- Appends are serial: 10 to 19 ms a join here, and at least one commit each between regions. A roster file enrolls 500 members in one entry, but each site's own join is one.
- A site sees that members changed and roughly how many at once. An outcome's padding hides the standings of about half of the sites, and beyond that shows their count in blocks.
- A round that continues on disks which lost its slots keeps its secret, so a site can get a second draw of challenges in that one round. [The limits](recovery-limits.md) have their own entry.
- A damaged member or settings record is not rebuilt from the log while the node runs, although the log has it.
