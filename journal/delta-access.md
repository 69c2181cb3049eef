# Who reads a delta

## The problem

Release 0.1.0 served every blob to every member, so that anyone could replay. One delta gives a site's floor plan, and noise of ten
times its RMS does not hide it. The sites are competitors.

## Options

Only the chosen one was built, so this entry has arguments and no timings.

| Option | Outcome |
|---|---|
| Secure aggregation | Rejected. The audit, the alignment and the gates all need each single delta. |
| Encrypt each payload to the auditors | Rejected. The nodes need the plaintext anyway, and the stored rounds would stay open. |
| **An access check, with auditors as witnesses** | Chosen. It covers stored rounds, and a site keeps every check that needs no other delta. |

## What the first design missed

- **Refusing the kind `submission` is not enough.** The caller puts the kind in the path, and the blob store finds a working copy by
  round, digest and size alone. A request for kind `record` would return the payload, and store it as a record. A site therefore
  gets only the blobs that the round's report names for it.
- **A node must not validate a cosigned head.** If it refused one that differs from its chain, no site could ever see the
  disagreement. The price is that one broken auditor fails every site's replay until it is revoked.
- **The auditor's memory must be its own.** If it resumed from the cosignature that the pool stores, the pool could withhold that
  and have it sign a fork. It keeps a file, which also serves sites that do not trust the pool to relay it.
- **Retention deletes deltas**, so a late auditor cannot start at round 1. Its cosignature counts the rounds that it skipped.
- **Open deltas follow the round's configuration**, not the current one. Otherwise one setting would publish every earlier delta.

## Revocation

`pool revoke` wrote back the whole member record that it had read. After a rotation in between, that record held a retired key, and
the write was refused: 45 of 60 races. The request now holds only names, and the node repeats a compare-and-swap for each member.
One transaction for all names would let a few rotating sites fail it every time. An unconditional write always wins, but can bring
a retired key back at the next `reinstate`.
