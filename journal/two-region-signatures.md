# Two regions' signatures

## The problem

[Each node had its own key](trust-chain.md), but any one of them could sign a revision, so the thief of one disk chose every site's model until the revocation.
`tests/known_issues/test_pool_key.py` even asserted that a client accepts one node's signature. Nodes also signed the round record and the outcome again for each poll.

Requiring a second signature is one line in `TrustRoot.verify_message`. The work was in what a second node may sign, and in the paths that avoid the check.

## What a second signature must mean

The options were compared by reasoning unless a figure is given. Only the chosen ones were built.

| Message | Option | Result |
|---|---|---|
| Revision, result | Any node signs what its replica has | Any host can write to etcd, so this is one signature in two copies. |
| | **The computing nodes sign before the commit, and the round state stores that** | Chosen. Serving it costs no request. A host on the internal network can thus hold a correct revision that is never committed. |
| | A separate attestation before the commit, and signatures for sites only after finality | It closes that gap, but needs a second exchange for each revision, and a host can cause a fork through etcd anyway. |
| Round record | Cosign after the commit | The settings and members may have changed by then, so the record cannot be built again. |
| | **A second region builds it from the secret, before the commit** | Chosen. The opening takes one more round trip, which is not on the path from the close to the sites. |
| Older revisions, and any after a rotation | Store and renew signatures for each | Three records a round, and a rewrite of the history at each rotation. |
| | **Link them by hashes to the signed head, cosign on request, and cache in each API worker** | Chosen. The cost: a pool of two regions serves no history while one is down. |

## Paths around the check

The plan named revisions, records and key changes. Reading each consumer of a node's word found more. Each row has a test.

| Path | What one region could do | Fix |
|---|---|---|
| The pool log | Sign a later log, from which a recovery adopts members and settings. It needs only the public API. | `LogHead` needs two regions. |
| Key offers | Answer `rotate-node-key` with its own keys for the other regions' nodes. The root then certifies them. | An offer is signed with the API certificate's key, whose name is the node's index. Every release has issued it so. |
| The node count | Report that the other nodes were removed. `pool nodes --wait` then lowered the threshold. | Only a command that knows of the removal does. |
| `add-node --region` | Report other indices, and so get a second region for its own nodes | A certified node keeps its region. |
| `PUT /v1/admin/config` | Return another blob, which the administrator then names in the settings | The client computes the reference. |
| An old key set | Show a newly invited site the key set from before a growth | The invitation has `key_set_number`. |
| A backup's log | Sign it under that old key set | A restore judges it by the newest one. |
| Headers of format version 4 | Extend a head of version 5 in a recovery, with the shared key on every upgraded disk | Only an old head is extended. |

The wrong guess was that key changes needed no work, "because the root signs them". The root signed whatever one node reported.

## The log head without a round trip

The head is signed after the commit, and the sites must store it before the revision is final. So each API worker keeps a request waiting in the other regions, which answer when they see a publication.
On the virtual clock, with five nodes, 100 ms one way between regions, and all nodes learning of the commit at once:

| Design | From the commit until the sites have the outcome |
|---|---|
| Ask when the first site polls | 221 ms |
| **A waiting request** | **120 ms** |

The remaining one-way delay should overlap with the commit's own way to the other regions, which that simulation omits. It was not measured on real links.

## History that one region signed

After a growth or an upgrade, the head has one signature, and new nodes cannot tell it from a forged one. So the root signs a *checkpoint*.

| Option | Result |
|---|---|
| In the key set that raises the threshold | A round can publish between the administrator's read and that key set. The pool then never signs its head. |
| The same, and trust one further round | That round stays forgeable, and an interrupted command needs more rounds. |
| **Raise the threshold first, and sign the checkpoint in a second key set** | Chosen. A write with one signature compares the logged trust version, so none commits after the read. Between the two key sets the nodes trust their replicas. |

## Costs

On a loaded machine, for a round record: signing takes 37 µs, and the cache's lookup hashes it in 6 µs. A site verifies one signature in 131 µs, and two in 308 µs.
If the rosters must be equal, a site that rotates its key every 50 ms blocks every opening. So the second region accepts a member's earlier key.

The source grew by about 650 lines for the signatures, and 120 for the offers.

## What remains

- **A host that writes to etcd has an administrator's powers.** The other regions check against their replicas, which have its members and settings. Closing this needs settings and members that administrators sign,
  anchored in the root and safe against a replay of earlier ones. That came [later](signed-administration.md), as did a check of the next item.
- The reports of aborted and lost rounds are written by one node.
- A discontinuity vouches for the head that one node reports.
- Between an upgrade and the first new revision, the shared key can still extend the chain.
- A pool without TLS cannot authenticate offers.
