# A node that damages requests, replies or answers

## The problem

One live node with wrong bytes should cost no more than a crashed one. We had tested that for blobs and verdicts. The [independent check](promise-check.md) of 0.5.0 damaged the messages themselves, and one node of three was enough:

| The node | What happened | Cause |
|---|---|---|
| Flips a bit of what it receives | 3 of 8 honest deltas were missing, and the round took 60 s instead of 6 | `payload_hash_mismatch` and `unauthenticated` were final, although the fault was the node's |
| Changes a digit of its replies | A site never answered its audit, which is an offense, and a starting site exited | Signatures were verified after the retry loop had ended |
| Changes a digit of a proof | A site saved evidence against an honest pool | It asked one node only |
| Records another answer than it received | Both regions refused the delta as forged, and suspended the site | Nothing in the slot showed that the site had sent that answer |

Nothing wrong was adopted in any of them.

## The client

| Option | Assessment |
|---|---|
| Retry these errors for ever | A revoked site, or one with a damaged payload, would never learn the cause |
| Ask a second node about every refusal | Doubles the requests of each late site, at the deadline, and two nodes can be one region |
| **Decide locally where possible, and otherwise ask a majority** | Chosen. The client hashes its payload again, and if that matches, the node is at fault. A wrong signature, in either direction, or a wrong challenge or proof is final once a majority of the nodes has given it. |

If only the faulty node answers, its signature error stands after 5 s. Behind a load balancer the client cannot tell the nodes apart, so there the first one stands.

## Replaced answers

The site already signs each answer's hash in its request, so the slot keeps that signature: about 250 bytes for each of three answers, and only with several regions.
Both regions check it when they build the report, and only for refused deltas, so an honest round pays no verification. A refusal with an unsigned answer is `is_unconfirmed`, and changes no standing.

- Ignoring such a slot, as nodes ignore one with a forged commitment, would leave it without a verdict, and the round could not end.
- Anything that makes a refusal unconfirmed gives a forger a free draw. So the receiving node refuses a path that the regions would not accept, and a key rotation during the audit is followed through the stored, signed requests.
  The table of former keys would have been simpler, but any host can write to it.

A host that acknowledges an answer and drops it still causes a timeout. The site could confirm each answer in a second region, but the host would then hold the request open instead, which looks like a slow link. In format version 6, [a late audit](late-audits.md) removes that timeout's charge.
