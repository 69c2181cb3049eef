# Killing the upgrade at each durable step

## The problem

"An interrupted migration can be repeated" had tests for the steps that we had thought of: four mocked functions of the root's creation, and one write of a site's manifest.

## The method

| Option | Assessment |
|---|---|
| Named crash points | They cover only the steps that somebody remembered to name |
| `strace`, as for [the commands](killed-commands.md) | It counts each thread's calls separately, and one process only |
| **A preloaded library that counts `fsync` and `fdatasync` in shared memory** | Chosen. One count spans the node's workers, SQLite, the administrator's command and the site. At the chosen call every thread blocks, and the test kills all processes. |

`tests/release/test_killed_upgrade.py` starts from what the real release wrote, and runs the node's first start, `pool upgrade`, `site confirm-root` and `pool configure`. After the kill it repeats them, publishes a round and replays from the genesis.
A second sweep kills the first start of a site with logs. The suite takes every 16th step of one release, and `COFRAME_TEST_EVERY_STEP=1` all of them, in 45 minutes on about four cores.

## What it found

Both left the upgrade stuck, and neither lost anything.

| Killed | The repetition | Fix |
|---|---|---|
| After the root's creation, with a site of 0.5.0 online | The restarted pool waited for that site, and the site for the root's fingerprint. `pool upgrade` failed in its inspection, before it printed the fingerprint. A comment in an earlier test had noted that refusal, and mocked it away. | The error names the fingerprint |
| Between the administrator's two files, the root's fingerprint and its chain | The client refused the shared key as retired, and had no chain to send to the nodes | The command first completes the root's creation |

With both fixes, on 231a91a5, every kill passed:

| Release | Kills of the pool's upgrade | Kills of a site's migration |
|---|---|---|
| 0.1.0 | 110 | 16 |
| 0.2.0 | 106 | 16 |
| 0.3.0 | 103 | 20 |
| 0.4.0 | 96 | 20 |

**Limits.** The pool has one node: etcd makes its system calls without the C library, so the library cannot count them. A kill keeps the page cache, so this is no power loss.
Concurrent processes can reach their calls in another order in each run, so a step can be hit twice and another missed.
