# A root key, and a key for each node

## The problem

One Ed25519 key was on every node. It was the pool's ID (in 34 files), signed every reply, and its seed salted rosters and encrypted checkpoints.
So it could not be rotated, and one discarded disk let its finder sign revisions for as long as the pool existed ([the bug](bugs/pool-key-rotation.md)).

The first change only separated the four roles, with identical bytes: `pool_id`, `Signer`, `TrustRoot` and `DataKey`. The second put a chain behind them.

## Decisions

The options below were compared by reasoning unless a figure is given. Only the chosen ones were built.

**What "afterward" means for a revoked key.**

| Option | Result |
|---|---|
| A validity period for each key | A thief backdates. It also makes a clock decide safety. |
| The revocation names the newest round, and earlier rounds stay valid | A thief still forges a receipt or a fork for an earlier round. And a receipt that a node signs between the administrator's read and the commit is honest, yet later than the cutoff. |
| **No signature of a revoked key counts from the network** | Chosen. It is possible because nodes sign as they serve, so an old revision always has a current signature. What a verifier stored earlier has a separate method, `verify_stored_message`. |

The cost is that a third party cannot date a stored signature. A bundle whose signer was revoked needs `--head-hash`, and a receipt needs its round's report.

**python-tuf or the rules alone.** TUF's metadata is built for files on mirrors: four roles, expiry dates, and a canonical JSON of its own. The pool needs the root role and one list of keys,
inside messages that it already hashes. So `protocol/trust.py` implements the root rules of the specification, and the library was not tried. Expiry was left out: with an offline root, it
would stop a pool whose administrator forgets a renewal. The price is the freeze attack, which the threat model states. TUF's recovery from a fast-forward attack is the order of
`(root number, key set number)`. A commitment to the next root's hash was left out too, since it helps only if the two keys are stored apart.

**How a site learns of a change.** A poll would add a request and a delay. Instead each signature carries the unsigned numbers of its signer's chain, and the connection fetches a newer chain
or sends its own. The second direction makes a rolled-back node learn its own revocation from the first site that talks to it. Each change also appends a log entry, so every witness sees it at once.

**The data key.** Encrypting the new key with the old one would give it to the thief. Each key set seals all versions to each node's X25519 key and to the root's, with `cryptography`'s HPKE.
Every key set adds a version, so no command has to decide whether it must. The chain is therefore enough to decrypt a log that is newer than a backup.

**The API authority.** Publishing two authorities, switching, and retiring one takes three steps, and strands a site that is offline during them. Fetching the chain without TLS verification needs
a second connection path. Instead the old authority cross-certifies the new one. Existing authorities have a path length of 0, which seemed to forbid that. But RFC 5280 does not count a
*self-issued* certificate, so the new authority keeps the name. With OpenSSL 3.0 and strict checks, each of 12 successive authorities verified the newest leaf, and the newest refused the first one's leaf.

**Who generates a new node's key.** If `add-node` wrote a certified key, the node would serve at once, but the administrator's copy of the directory would be one more disk to steal.
A one-time key with which the node certifies its own has the same fault until it is used. So the node offers a key through the metadata store, and the commands that already follow a change
(`nodes --wait`, `reconcile`) certify it. The cost is a state in which a running node cannot sign.

**Interruptions.** The root key's file gets the new chain, and the new root key, before the pool does. Every command first sends a chain that the pool lacks. So the root never signs two successors,
and a restore from an old backup continues from the newest chain.

## Measurements

One machine under heavy load from other work, so the times are upper bounds. Each microbenchmark is the best of 5.

| Rotations of all 5 node keys | Chain | Verifying the chain | Verifying a revision |
|---|---|---|---|
| Shared key | | | 159 µs |
| 0 | 3.8 kB | 0.3 ms | 159 µs |
| 100 | 118 kB | 0.6 ms | 163 µs |
| 1,000 | 1.15 MB | 2.9 ms | 139 µs |

A signed revision grew from 653 to 751 bytes. The chain's limit of 3 MiB is about 2,700 such rotations. The first version built a table of all revoked keys for each message,
and took 313 µs in the last row, or 1,487 µs for a stored message; it now takes 178 µs for that.

With 3 nodes, three runs of each command took: `keys` 1.2 to 1.4 s, nearly all of it the start of Python; `rotate-node-key` 1.6 to 2.0 s; `rotate-root-key` 1.6 to 1.8 s; `rotate-data-key` 1.5 to 1.6 s;
`rotate-api-authority` 1.7 to 1.9 s. `test_every_key_rotates_under_load_without_a_missed_round` runs 8 rotations while 3 sites train without a pause, and every round publishes all 3 deltas.

## What went wrong

- **Comparing `Signed` values.** Signatures had been equal on all nodes. A search found the comparison in the backup, but missed two: the history checker reported "2 different receipts" in every
  run with several nodes, and a replay would have refused a later cosignature. A test on real nodes found the first, and a second search the other.
- **A revoked leader** kept its rank, and failed to encrypt each entry. Small rounds took 1.7 to 2.7 s, against 0.6 to 0.8 s with its key. It now ranks last: 0.8 to 1.5 s, against 0.9 to 1.1 s.
- **The node's key was first in `keys/`,** which the renewal of certificates tells the operator to replace. It moved to `signing/`.
- **An offered key is on the disk too.** After an aborted rotation and a revocation, `nodes --wait` would have certified it. A revocation now covers the node's offer.
- **A snapshot from before the upgrade stalled for good.** The nodes accepted a first chain only with the root that their own disk recorded. Now an administrator's request confirms it, and disks that offered none of its keys begin a recovery.
- **A restored pool served a revoked site** from the backup's members, between the certification of its nodes and their reading of the log. Sites now wait for that reading.
- **`pool upgrade` raced with its own witness,** which sent the first chain between the command's read and its write. The command then failed with `conflict`, although it had succeeded.
- **A restored pool has only new keys,** and its sites hold log heads that only the old ones signed. Admitting every revoked key would let a thief supply a log. The key set lists the keys that were replaced during the recovery.

## Size

The chain and its commands added 2,144 lines to `src/` and removed 195, among them the marker of signed backups. Nothing comparable existed before.

## Limits

- A node that has not yet seen a key set, typically for the duration of one watch event, can encrypt an entry with the previous data key.
- The format has thresholds for root keys, but the commands create one key.
- The node authority and the peer token are outside the chain. The first still rotates with restarts, and the second only in a restore.
