# A site verifies its challenge

## Problem

Two answers to different seeds open all 16 shares of a column, and so training data. A seed was a hash of the round's secret, which a site cannot check. So the site recorded each seed in a file,
copied it into a file name, and repaired one from the other. A directory that was restored from a backup [forgot them](bugs/restored-site-forgets-seeds.md), and answered a second challenge.

## Options

| Option | Outcome |
|---|---|
| Remember the seeds elsewhere, or refuse after a restart | Tried earlier; the bug entry says why both failed |
| A signature as the seed | A dishonest signer makes any number of valid Ed25519 signatures. |
| A hash chain for each site, with its tip in the commitment | Rejected on paper. A chain that depends only on the site is revealed by its audit. If the nodes are then rolled back within the round, the site knows every link, and can search offline for a forged commitment that passes. A chain that depends on the trace needs a request between training and the commitment, during which the nodes may be down. Both change `Commitment`. |
| **A VRF, with its public key in the round record** | No further request, and no change to the commitment. The trace is already bound to the record's hash, and so to the key. A new commitment gets seeds that nobody can predict without the secret. |

The VRF is ECVRF-EDWARDS25519-SHA512-TAI of RFC 9381, in 92 lines on libsodium's group operations (PyNaCl, a new dependency; `cryptography` exposes no point arithmetic). It is tested against two of the RFC's vectors,
and has had no outside review. libsodium refuses points outside the prime-order subgroup, which gives uniqueness even for a key that the nodes choose maliciously. The key derives from the round's secret, so replay checks it with one comparison.

The input includes the earlier answers. Without them, a site whose nodes were rolled back would know all three seeds before it sends its first answer again. With them, an honest site that repeats its audit gets the same seeds.
Each challenge carries the proofs of the earlier ones, and a restarted site computes its earlier answers again to check them. It must not take their hashes from the nodes, which could vary them to get another valid seed.

## Cost

A proof takes 0.5 ms, and an audit needs three on the API worker and three on the evaluator. A restarted site now also checks its files before and after each repeated answer; that was not timed.
The site's three fsyncs and three directory fsyncs for seeds, and three more for their copies, are gone. The source gained 244 lines and lost 134.

It cannot limit what one audit discloses, and nodes still know every seed in advance.
