# A copied directory must not start the pool again

**Problem.** `pool init` wrote a file `first-start` into each node directory, and a node with that file started an empty store under the pool's key. The file stayed valid in every copy.
On real processes, the default single node lost its disk, `pool/node-0` was installed again, and the node signed a second revision 1 while the holder of the first was running.
The [pool log](witness-quorums.md) cannot help: an empty pool knows no site to ask. Four later patches (two `served` markers, `restored`, `creator.json`) each told one more pair of directories apart.

## Options

| Option | Result |
|---|---|
| A one-time token in the directory | The record of its use is lost with the disk. Not built. |
| The credentials record that they have founded; the ID stays fixed | An old copy of all of `pool/` founds the same identity again. Not built. |
| The founding lives only in the nodes' memory until etcd has it | Safe, but a crash between two founders' completion marks leaves one log of three, which needs an operator. Not built. |
| **The ID is a hash of fresh nonces, which the first command signs** | Any second founding is another pool. Chosen. |

## Decisions within it

- **No pending file.** The first draft stored the founding in the credentials before it was sent, and deleted it afterwards. That file would again have authorized a start from any copy.
  Now a node returns the chain that it has accepted, and any copy of the credentials completes that founding. Node 0 gets it first, and so decides between concurrent commands.
- **`/ready` fails while a node waits.** Otherwise a reinstalled single node would look healthy. But scripts run `pool init`, start the nodes and poll `/ready` before any command.
  So `node run` on a node 0 that is still inside its pool directory is that first command. Nodes on other machines wait.
- **Initial records are the oldest log.** A founding and a restore both write them, and the guard treats them as any disk. That deleted `is_first_start` and both `served` markers:
  records that are installed again lose to the metadata beside them, and without metadata they are a snapshot, which the sites correct. A replacement can now take part in a first start.
- **Only `data/blobs` ships with an owner.** A restore that is copied over a surviving machine used to relabel the old metadata as its own. Now the old owner files remain, and the node refuses.
- **Two pools from one `pool init` share their certificates.** A node of the old pool would have rejoined the new one and discarded its log. The supervisors now compare pool IDs.
- **Directories of an earlier release that never ran get a new ID.** They equal those of a reinstalled pool, and nothing depends on the ID of a pool that never ran.
  Credentials with a checkpoint or a log found nothing.

## Owners are no longer inferred

`ownership.py` searched etcd's and SQLite's files with regular expressions for a volume without an intact `owner.json`. Each volume now has two checksummed owner files, and one with data and neither is refused.
The cost: the first start of a directory from before 0.5.0 claims such a volume unchecked. Volumes of 0.2.0 or earlier that are swapped exactly at the upgrade are therefore accepted, as those releases accepted them.

Where an earlier release's restore lies beside metadata or a node set, nothing shows which is newer. Release 0.4.0 guessed, and could return a pool to its backup. The node now refuses, and names both remedies.

## Wrong guesses

- A second concurrent command got a conflict in the first test; it now adopts the winner's chain.
- A node that already serves answers the founding with 404, which the first draft took for success. It would have stored the ID of a pool that never existed.

| Lines | Before | After |
|---|---|---|
| `ownership.py`, `start_checks.py`, `startup.py` | 319 | 320 |
| The handshake | 0 | 294 |

The case script `reinstalled_node_restarts_chain.py` exits with 0. Tests: `tests/node/cluster/test_{pool_founding,repeated_installation,foreign_disks}.py`.
