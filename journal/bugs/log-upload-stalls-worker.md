# A revoked site stalled an API worker with 64 MiB of spaces

**Found by:** a model testing the guards (`guards 13` of 0.5.0).

**How it showed.** Each body blocked the event loop for 2.2 s, and the pool published 16 revisions in a minute, against 160.

**Cause.** A serving pool read the upload of any site, revoked or not. The search for an unknown version then backtracked over the whole body.

**Fix.** A serving pool whose log has witnesses reads no upload, and the search is bounded. That was not enough: any key may upload to a *recovering* pool, and msgspec holds the interpreter lock, so a thread does not help.

| 64 MiB of | Decoding, ms | Search for a version, ms |
|---|---|---|
| `{"version":` and spaces | 1 | 2,073 |
| `"version":`, repeated | 0 | 347 |
| `{"entries":` and spaces | 228 | 36 |
| Valid empty entries | 1,263 | 72 |

So `node/api/log_uploads.py` verifies the head first, and decodes each entry on its own, once its bytes have the expected hash. Large bodies are hashed in a thread, and headers are verified one for each iteration of the loop.
`benchmarks/api_stalls.py` then measured these longest stalls, with 4,000 sites and no rounds, in one run on busy cores:

| Request | ms |
|---|---|
| A log: 64 MiB of spaces; of no entry before a signed head; 12,000 valid entries | 7; 11; 18 |
| 1,000 headers with 18 signatures each | 80 |
| A trust chain: 3 MiB of spaces; of root keys | 4; 71 |
| Enrolling, revoking and reinstating all sites; 16 MiB of spaces as members | 18, 49 and 40; 69 |
| The members, the backup state, the events, the status, the next round, and the whole log | 3 to 38 |

Two later routes had the same fault, in Base64 of their whole body. One run each, on busy cores:

| Request | Before, ms | After, ms | Fix |
|---|---|---|---|
| A round's copy of 64 MiB: ciphertext; spaces; escapes | 156; 136; 226 | 61; 6; 4 | `decode_copy` decodes chunks in a thread, and needs the canonical encoding. |
| A late transcript of 64 MiB, as the CPU time of the longest step in the API worker; in the core worker | 184; 136 | 56; no decoding | The control request carries the bytes after its JSON. |

The benchmark does not cover submissions, proofs, assets or the dashboard's pages.

**Test.** `tests/node/test_log_uploads.py`; `tests/node/test_tampered_messages.py::test_serving_pool_reads_no_uploaded_log`; `tests/protocol/test_messages.py::test_search_for_an_unknown_version_reads_only_the_ends_of_a_large_message`

**Cost.** An uploaded log must have the canonical encoding, which every release sends.
