# Signed members and settings

## The problem

[Two regions sign each round record](two-region-signatures.md), but each built it from its etcd replica, and any host can write to etcd. So one host could enroll its own sites, loosen a gate or revert the model, and honest regions signed the result.
`tests/deterministic/test_forged_administration.py` makes ten such writes. With the check removed, each of them opens a round.

Listing every stored input of a record found two that are no setting. The previous round's report gives the standings, the gates' history and the best revision, and no signature of it was required at an opening, since nobody computes that of an aborted or a lost round.
And the round state names that report, the head and the secret, which a host could replace after the record was signed.

## Options

They were compared by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| The administrator signs the whole state, as a TUF snapshot does | The client must first verify what one node shows it, and repeat the nodes' logic. Joins and rotations need a second mechanism. A revocation during a recovery applies to a log that has not arrived yet, so it cannot sign the result. |
| A signed grant in each record | It shows no deletion and no older version, and not whether its signer was an administrator at that time. |
| A second region repeats each request and signs the result | A write needs two regions, and a recovery may have none with a key. Replay sees no administrator's signature. |
| Every request since the founding | No anchor is needed. But the log's snapshot is one record of 4 MB, which two sites could fill with their 5,000 rotations. |
| **Store each signed request with its write, and let each opening anchor the state** | Chosen. Members already sign every request, so the endpoints and the commands stay. |

[The format](../docs/formats/administration.md) has the rules. Four choices kept it small:

- **The anchor holds no members.** Each change has the record that it replaced, so undoing the changes in the stored members gives the anchor's. A copy in a blob would be lost in a rollback, and one in the log would be sent to each site.
- **A change lists its writes, and the rules only check that its request asks for them.** Running the handlers again would have to match their retries and partial batches for ever.
- **The position is the log entry's index.** A counter of its own would fail concurrent joins, which the log already orders.
- **Only administrators' requests are chained.** Otherwise a site that rotates its key fails each of their requests.

The roster now comes from the verified changes up to a position that the proposal names. That replaced the rule by which a second region accepted a member's earlier key.

## Wrong guesses

- **The request hash was first the last request's digest.** Revocations name no order, so a host could repeat an old one, which would set the hash back and make every later request valid again. It is now a chain.
- **A stored token proves a join.** It proves it for whoever reads it, so the node that receives a join could bind its own key. The token is now a key's seed, and never sent. Falling back to the plain token after a refusal would give it to any node that refuses, so the invitation says which kind it is.
- **The result's two signatures vouch for its report.** A node cosigns any stored result on request, so that aborted rounds can be served. The carryover therefore has a claim of its own, which only a computing node signs.
- **The signed body is what the administrator meant.** `pool pause` copies the configuration from what one node showed it. So only the fields that differ from the named previous settings apply.
- **The root's signature on an anchor suffices.** A rotation of the root before the next opening would void it, and admitting earlier roots would admit their thief. The key set carries the anchors' hashes.
- **What the nodes accept, the regions verify.** A stored change that fails stops the pool, so I compared the two rule by rule. Any site could have done that with `/v1/member/%6bey`, which the router decodes and the verifier did not; such a target is now refused.
  An administrator that revoked itself among others signed the later transactions as a revoked key; it now comes last.
- **Lost weights stay lost.** The recovery search found two rollbacks in a row, after which a best revision's weights were readable again, so the earlier choice looked forged. The best revision of a signed record now counts too.
- **An approver signs the proposal's ID.** It has 64 bits, and the approver saw one node's description. The request now has the whole hash, and the command describes the content itself.

## Cost

It is paid at an opening, by each of two nodes, and not between the close and the publication. Processor time of one run on a loaded machine:

| Sites | An opening without changes | After all sites were enrolled and joined | That proof | Its zlib size |
|---|---|---|---|---|
| 400 | 0.6 ms | 123 ms | 583 kB | 155 kB |
| 4,000 | 2.8 ms | 1.2 s | 5.8 MB | 1.5 MB |

Any later change stores a proof of about 512 bytes for each member, beside the new roster. An administrator's write takes one more request. Each computing node signs one more message at the close.
With the [timeouts and the other fixes](two-region-review.md#suspected-and-tested-later), the source gained about 1,700 lines and lost 160.

## What remains

- A host can drop the changes since the last opening if it receives the request, since a reply is not signed, or if it makes the other regions restart. The administrator's next request names the hash that a node reports.
- It can repeat an old revocation or pause. Both only restrict.
- The root adopts one node's word at an upgrade or a growth. `pool adopt` shows the state first.
- The node set is not signed. The regions and the threshold are in the key set, so a forged one stops the pool or sends sites to other addresses, where they accept nothing without two regions' signatures.
- Replay starts from the regions' signatures after a lost round, and cannot check that a recovery lacked the weights from which it reverted. It lists such a revert as unchecked.
