# A removed node's disk could offer a key for the next node with its index

**Found by:** a model reading the project's own records (`known 35` of 0.5.0).

**How it showed.** An offer signed with a removed or replaced node's certificate was certified by `pool nodes --wait` and `rotate-node-key`. One node's report of a higher node count was enough to bring a removed index back, with its earlier region.

**Cause.** An offer is signed with the node's API certificate, which stays valid until `pool rotate-api-authority`.

**Fix.** Each index has a cutoff, and a certificate that expires before it offers nothing. Every certificate has the same lifetime, so the expiry orders them, those of earlier releases too.

| Command | Cutoff | Stored in |
|---|---|---|
| `remove-node` | The next second, plus the lifetime | `removal_cutoffs` of the root's sealed secrets |
| `add-node`, `replace-node` | The same, and above the previous cutoff and the pool directory's certificate. The new certificate expires no earlier. | `retired-certificates.json` in `authority/` and in the credentials. The next key set copies it to `certificate_cutoffs`. |

A removal revokes its nodes' keys while they still serve, and can be cancelled. So its cutoffs are separate, and a caller that names the node count deletes them. `replace-node` must work without a quorum and without the root key, which is why there is a file.
Sites and nodes get neither field, so no format changes.

**Options that lost** (by reading).

| Option | Why not |
|---|---|
| Rotate the authority at each removal | Every browser and monitor needs a new certificate. |
| List the retired certificates | Nobody has a list of those that `rotate-certificates` and `replace-node` have issued. |
| List the valid ones | `rotate-certificates` runs without the root key. |
| Retire at each revocation of a key | `revoke-node-key` is followed by `rotate-node-key` on the same disk. |

**Limits.** The disk still passes for a node in TLS until the authority is rotated. A replacement that 0.5.0 made has no cutoff. A cutoff of a removal rests on the administrator's clock: one that was set back misses the newest certificates until `add-node`.
One that was ahead [refused new nodes](cutoff-refuses-honest-node.md). After a `replace-node` without the root key, other credentials learn the cutoff only from the next key set.

**Test.** `tests/administration/test_retired_certificates.py`. It replaces the expected failure, which called only `is_offer_authentic`, through the commands' own functions.
