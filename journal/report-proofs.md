# Proofs in place of the report and the roster

## The problem

Every site downloaded the whole report in every round, and the whole roster whenever it changed. Both grow with the number of sites,
so the traffic grew with its square.

Sizes in bytes, from the entries of a real 1,000-site `small` round, cut or repeated to each count:

| Sites | Report | Mean proof | All sites' reports | All sites' proofs | Roster | Building the entries' tree |
|---|---|---|---|---|---|---|
| 400 | 494,364 | 2,482 | 198 MB | 1.0 MB | 33,629 | 6 ms |
| 1,000 | 1,199,993 | 2,630 | 1.2 GB | 2.6 MB | 84,029 | 16 ms |
| 4,000 | 4,728,254 | 2,900 | 18.9 GB | 11.6 MB | 336,029 | 61 ms |

## The report

| Option | Outcome |
|---|---|
| The pool signs each site's verdict | Smallest, but it can sign "accepted" for the site and still leave the entry out of the report. |
| One tree over the entries | Proves the entry or its absence. A site could no longer see, as it did from the report, that the revision omits its accepted commitment. |
| A tree whose nodes sum the accepted count | Looks like a proof of the count, but the pool chooses every sibling's sum. It is no stronger than a signed count. |
| **A tree over the entries, and `accepted_hash` as a second tree** | Chosen. The second root binds the count and the site's commitment into the revision hash, which auditors cosign. |

The proof has its own request, after the weights are applied. In the outcome's reply it would put the tree's construction on the path
to the revision.

## The roster

A site needs only its own key and index, and needs no proof of them: a wrong answer costs it at most the round, which a pool can
refuse it anyway. But a restored pool learns of sites that its backup lacks from the rosters that sites keep.

| Option | Outcome |
|---|---|
| A Merkle proof of each site's own entry | A restore would know that some index has not reported, but not its name, so nobody could revoke it. |
| **32 evenly spaced sites keep the whole roster** | Chosen. It costs 2.7 kB a site for each change, at any size. If all 32 are gone, `pool reconcile` stops and says so. |
