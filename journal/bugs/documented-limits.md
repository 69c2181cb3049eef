# Documented limits that are no bugs

Models collected these from the manual and the journal.

| ID | Entry | Why it is no bug |
|---|---|---|
| model 27 | The residual limit is weak, and the shared frame drifts | The fault that the residual did not show was fixed by [the frame prior](../frame-prior.md), and the validation gates stand behind it. The stored runs turn by 27° in 16 rounds and 38° to 40° in 150, while the error falls. A model's predictions do not depend on its frame, and each report holds the rotation. |
| model 29 | Four `full` sites learn 1.6% less than in 0.2.0, and rounding may bias a round by 0.7% | Both are [measured prices](../small-pools.md#four-full-sites) of a smaller download and of the privacy warm-up, and every revision is the documented function of its deltas. Clipping to the last median norm after a recipe change is that function too, and shortens one round's step. Not measured again. |
| cluster 22 | With `tls = false`, a recorded request can be sent again | TLS is the default. Whoever can record without it also reads the deltas and the peer token, and both places that describe the option restrict it to a trusted network. |
| cluster 23 | A token cannot be revoked alone, and a node without a quorum accepts a revoked member for 30 s | A token ends with its member's key, so one auditor for each consumer makes it revocable alone. A node that is cut off cannot learn of a revocation. By reading, it then serves its own metrics and cached replies. [Restricted blobs](revoked-key-reads-blobs.md), dashboard pages and every write need a quorum. A shorter window would hide a node's metrics in each election. |
| cluster 28 | Memory grows with the number of sites | A pool has at most 8,192 sites, so 0.3 MB for each is at most 2.5 GB over all nodes. No crash was seen. etcd [levels off by round 400](../fault-campaigns.md#memory); the remaining 3 MiB a day has no known cause. Not measured again. |
| scale report | The checkpoint can outgrow its limit, and sites then never report to a restored pool | The limit now equals a client's limit for a reply, so every checkpoint that a site holds can be sent back. We encrypted checkpoints with a standing for every member: 20,000 names of the greatest length give 39 MiB, and the 64 MiB are reached at about 32,700 such names or 98,000 short ones. Beyond that, by reading, the update fails with a warning, and `reconcile` asks for `--keep-members`. |

## Where two pages disagreed

The text now says what the code does. X4 also needed [a fix](revoked-key-reads-blobs.md).

| ID | Page that changed | It now says |
|---|---|---|
| X2 | timing.md | The bound on a round's end assumes enough cores for the sites; [a delta is never dropped for it](unbounded-round-end.md). |
| X3 | formats/proofs.md | Open deltas, which each site must allow, and format version 2 are exceptions. |
| X4 | administration.md | A node that is cut off, and a restore, delay the refusal of a key. |
| X5 | `replay --help` | Which verdicts cannot be rechecked |
| X6 | api.md | `malformed_request` is a verdict too, and `validation_limit` covers five gates. |
| X7 | operations.md | An upgrade from 0.2.0 keeps publishing while enough sites submit. |
| X8 | administration.md | Which pools publish worse results after eight reverts. Format version 4 [fixes that](harm-within-the-gates.md) for those with withheld episodes. |
| X9 | formats/README.md | The versions of `site.toml` and of evidence |
| X10 | access.md | A backup holds no error reports or private keys. |
| X11 | site.md | A site uses HTTP in a pool without TLS. |

X1 is [an open bug](running-majority-stays-down.md), and so is one exception to X2, [a second slow link](slow-minorities.md). For X12, api.md names the limits of a restore.
