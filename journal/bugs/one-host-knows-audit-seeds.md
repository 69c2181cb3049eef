# One host and one site together could pass a forgery in both regions

**Found by:** a model reading the project's own records (`known 33` of 0.5.0).

**How it showed.** By reading. A host that knows the seeds lets a site search for a forgery that they miss. Only the gates remain, against promise 7.

**Cause.** The seeds followed from the round's secret, which every replica has, and every reader of the pool log's content.

**Fix.** In format version 6 a seed hashes one VRF output for each [region key](../../docs/formats/version-6.md#region-keys), and each region has every key but its own. So any two regions compute the seed, all pairs compute the same one, and no region can alone.
Another region proves its part only after its own watch has shown the slot, and keeps the first version of a slot. So a host that rewrites a slot after its draw gets no second one.

| Option | Outcome |
|---|---|
| A threshold VRF on Shamir shares | It needs a joint proof or a new proof of equal logarithms, and a key generation that withstands a hostile dealer: new cryptography, for one proof in place of three. |
| The keys of two named regions | The loss of either would end the round. A choice among pairs would be a second draw. |
| One key for each region, dealt at each opening | A rotation, a replaced node or a restore would lose the open round's keys, and the pool log would carry them for each node. |
| **One key for each region, dealt by the root with each key set** | The existing VRF and sealing. The keys survive rotations and restores, and a stolen disk's keys are replaced with its revocation. |

The evaluators and replay cannot compute the seeds, so they need the proofs. In the slot and the report those would add 1.4 kB a delta to etcd, and a further request. The site appends them to its last answer instead.
In an earlier answer they would be unsafe: a proof's bytes are not unique, so a node could vary that answer's hash, and obtain answers to two seeds.

**Test.** `tests/deterministic/test_region_keys.py` replaces the expected failure. Every real pool of several regions in the suite uses the keys, and `tests/administration/test_late_audit.py` does after a round.

**Cost.** Each of an audit's three challenges needs one request to another region, which overlaps with the slot's write. In the simulator, with five nodes and 35 ms for each message, an answer's request took a median of 247 ms instead of 222 (108 answers each).
A proof takes 0.30 ms and its check 0.52 ms. With three regions those figures give about 6 ms a delta for the proofs, 4.7 ms for each evaluation, and 720 bytes. It was not timed at full size. No challenge is released without a core worker in a second region.

A second model measured it on five real nodes in regions 70, 150 and 250 ms apart, with 12 `small` sites in a burst. Each row is one run, with medians of four rounds. The five cores were shared, at a load of about 85 on 32, so the ranges overlap.

| Code | A site's payload to its last answer's reply, s | `burst_s` (range) | `overhead_s` |
|---|---|---|---|
| Before the region keys' commit | 1.38 | 3.35 (2.64 to 3.91) | 2.81 |
| With that commit | 1.52 | 3.57 (2.87 to 4.15) | 2.81 |
| 18fe1714 | 1.33 | 2.78 (2.61 to 3.64) | 2.32 |
| 4d4aecf7 | 1.57 | 3.10 (2.92 to 3.49) | 2.45 |

**What remains.** The holder of the root key knows all keys. A key set that 0.5.0 built has none, so `pool upgrade` signs another, and refuses without the root key unless it is forced (`tests/administration/test_region_seeds.py`). A host still knows the gates' seed, and can drop a failing delta, which gives its site one free draw a round.
A node whose watch skips a version of a slot, as after its restart, proves the later one. So a host that rewrites etcd can get one draw of an exchange from each node of the other regions, where it had any number offline.

**Tests that relied on their seed.** The new requests shifted the simulator's random stream, and five cases failed. On other seeds they fail without this change too:

| Test | Failed on the previous code | Cause, and correction |
|---|---|---|
| `test_sum_prefetch.py` (3 cases) | 26 of 60 seeds | Its sites take up to 4.5 s of a 3 s timeout. The timeout is now 6 s. |
| `test_silent_or_wrong_source_delays_neither_the_commit_nor_the_fetch` | 1 of 60 | The run stopped at the commit, with the copy request in flight. It continues for 0.75 s. |
| `test_import_continues_from_a_node_that_loses_only_its_metadata_quorum` | 2 of 6 | The last site could finish before the import. The sites now train three times as long. |

A second model checked these on eight seeds each. The earlier tests failed 13 of 88 cases on 18fe1714, and the corrected ones still failed 10, because a stub of `open_reply` lacked `is_update`. With the stub corrected, all 88 pass.
The first and third still fail without the code that they test. No assertion changed. Delaying each region's proof by up to 4 s caused no timeout of 3 s, so that wait is credited to the site.
