# Hiding the sites from each other

## Problem

Release 0.2.0 kept deltas from other sites, but gave every member each round's report. A revision is a weighted mean, and the report
lists the weights. A member that regresses 96 rounds of updates on them recovered its named competitors' floor plans: a median AUC of
0.97, against 0.77 with no data. Absences alone did nearly as well, so hiding only the weights was no option.

## Every channel, and what closes it

| Channel in version 2 | What it gave | Change |
|---|---|---|
| The report | Everything | Restricted, in every version. A site gets an extract with its own entry. |
| `GET .../proof` from a site without an entry | The whole entries of its two neighbors by name, in any round | An empty proof. Absence is proven only against a receipt. |
| The index of a site's own leaf | How many participants precede it by name. Two neighbors by name see every absence between them. | Leaves are sorted by commitment hash. |
| The roster blob | All names and keys; suspensions, from who is missing | Restricted; sites keep ciphertext. |
| The roster's hash | Confirms a guess of who is suspended, to anyone who once saw the keys | A salt |
| The report's hash | The same, in a round without deltas | A salt |
| The sizes of both | The total length of the names, and so often which one is missing | Padding |
| The index in `roster-entry` | The rank of the site's name | A keyed order, new for each roster |
| `history.penalties` in the record | Penalized names | Moved to the report |
| `metrics.total_weight` | A regressor for the sites whose weights vary most | Stays in the report |
| Blobs of round 0 | Any blob whose hash is known, such as the withheld episodes | An allowlist, with one refusal for "restricted" and "absent" |
| A key that is already registered | Its owner's name, in the error | No name for a site |

`tests/administration/test_site_anonymity.py` requests every route and every stored blob, and searches the replies. Its version 2 stage
is the control: it finds exactly the record and the newest roster, which a site of 0.2.0 needs.

## Options

**Penalties.** The plan was a salted blob or a Merkle root that the record names. Both add a write before each opening, and a blob
whose size counts the penalized sites. Neither is needed: the penalties are a function of the previous report, which every node can read.
So the signed record has none, the report repeats them, and replay checks the succession. The gates get a record with the penalties put
back. That record has another hash, so the trace context now comes from the commitment, which admission has compared with the signed one.

**Proof of absence.** Sorting leaves by a keyed hash of the name hides the order too, but a third party cannot check the key, so a site
could fake a dropped delta. The commitment hash is in the signed receipt.

**The roster.** Storing only ciphertext would make auditors and bundles need a key. So the stored blob is plain, and a node encrypts the
copy on request. A site cannot verify ciphertext, which is why a damaged copy counts as none. A fresh salt in every round would also hide
*that* the roster changed, at the price of 32 downloads of up to 0.7 MB a round. The enrolled count shows most changes anyway.

**Padding.** A power of two wastes up to half of a report. Blocks of 256 bytes a site waste a tenth on average. A report whose mean entry
is within a few bytes of a block's end can still show one bit.

**The allowlist.** No list of past configurations exists outside the reports. A node therefore serves a blob of round 0 if it decodes as a
configuration or as assets. A new blob kind would not do, because the caller chooses the kind.

## What a site lost

It no longer recomputes its next penalty. That check took the report's similarity figures on trust, so the auditors were its basis anyway.
After an invalid proof it cannot fall back to the report, and saves the receipt and the result for an auditor.

## What remains

A site sees counts, the medians in the gates' history, and when a round closes. In a pool of fewer than about 12 sites the outer rate
depends on the total weight. None of these has a name. Blind separation needs no report at all;
[the privacy page](../docs/privacy.md#a-day-of-revisions) has the table, and [blind separation](blind-separation.md) the later attempts.

We expected steadier weights to weaken it much more. A site's share now varies by 11% of its mean, against up to 74%, and FastICA with 12
components still finds 6 of 20 floor plans above 0.95, against 9. Absences of 5% raise the variation to 30%, and 20 components then find 11.
No weighting rule removes absences. What helps is size: with 100 sites and 12 components, 2 of 200 members and 6 of 600 other warehouses
match. More than 96 rounds, or more components, were not tried, and should favor the attacker.
