# Which etcd the nodes accept

## The problem

We had run only on etcd 3.4, whose support has ended, and the nodes read and write etcd's private log format.

## What ran, and what was only read

| Version | From | Evidence |
|---|---|---|
| 3.4.23 | Debian 12 | All tests; `.ci/run` installs it there |
| 3.5.16 | Debian 13 | The slow tests, once: 2,104 passed, and one failed on an outdated mock that concerns no etcd |
| 3.5.30 | Debian's unstable suite | All of `.ci/run`, once, on fe5f464b. A node with 3.4.23 beside two of these exits and names both versions. |
| 3.6.18 | **Not run:** neither Debian nor conda-forge had a build | Its source has every option that we pass. It corrects learners that an earlier 3.5 left marked only at its start, and not after a leader's snapshot, while a rejoining node removes each learner that is listed. |
| 3.7.5 | **Not run** | Its source lacks `--experimental-peer-skip-client-san-verification`, so a member would not start. |

So 3.4 and 3.5 are accepted, and the container image moves to 3.5.16. The installer used to accept 3.6, which the nodes then refused. Accepting 3.6 from its source alone would put an untested reader of its log on the path of every recovery.

## The private log format stays

The [pool log](pool-log.md) would allow a recovery from public interfaces alone, by treating every loss of the quorum as a restore. But a plain restart would then lose what the sites do not store, such as the open round's verdicts.
The public interfaces cannot replace the two remaining uses: no call returns a stopped member's log position without a quorum, and `--force-new-cluster` drops the entries after the stored commit index, which a client may have seen acknowledged. This was reasoned, not built.
