# A review of the two-region code against the promises

The verdicts, the result and the signatures were written side by side, and each part relies on what another one checks. **This review is a model's,** one that wrote none of the code.
It read the code and asked of each value that reaches a signature: which node produced it, and which other region has checked it? Each bug below has a test that failed before its fix.

## Confirmed and fixed

| Bug | How it showed | Fix | Test |
|---|---|---|---|
| Only the node that pinned a commitment checked its signature and its round | With that check disabled, two regions combined and signed a delta that no site of the roster had signed. Replay refuses such a round. | `SlotTable` calls `verify_commitment` once for each commitment, and ignores the slot if it fails | `test_unchecked_slots.py` |
| A verdict in a slot without `node_index` never entered `unverified`, but `list_submissions` listed it | One write to etcd got a delta combined with no audit and no attestation | `SlotTable` ignores such a slot | The same |
| The retired shared key had the region `""`, which counted as a region | In an upgraded pool, each host has had that key. With it, one region's key passed the threshold for a stored head, a backup's log and a recovery's log. | It counts only as the sole region | `test_trust_chain.py::test_shared_key_is_no_second_region` |
| With several regions, no evaluation checked its inputs in memory | Without a third region, a node repeated its contradicted verdict for ever. No wrong result. | It checks them before each such repetition, and restarts if they have changed | `test_cross_check.py::test_node_whose_inputs_have_changed...` |
| The notice of damaged metadata listed keys such as `members/site-north` | A viewer of a single-node pool read a site's name | A viewer's notice omits the keys | `test_accountability.py::test_viewer_reads...` |
| A reply gave any caller the message of `DamagedRecordError`, with the record's key | Shown at the API's error handler, and not with a real site | The reply omits the key, and the node logs it | `test_error_replies.py` |

For an invalid slot there were three options. Waiting, as for a verdict without an attestation, lets one wrong node stop the round. A refusal would put a commitment in the report that replay rejects.
Ignoring it publishes the round without that delta. The cost is one Ed25519 verification for each delta on each node, when the slot first arrives; it was not timed.

## Read, with no bug found

These are arguments from the code. No new test ran.

- **Placement by region.** It only orders the candidates and lowers `k`. A receipt still needs `k + f` durable pieces of one code, so it survives every minority, whichever nodes were slow or down.
  A piece that is completed from a mirror is hashed whole. Nodes that disagree on `is_at_rest` only add pieces, since a node deletes one only when every node has the new code.
- **The pipelined pin.** Its reply has no receipt and no challenge. `mark_saved` follows the durable write, and compares the whole pinned slot.
- **Slots from the local member.** One is used only at exactly the expected progress, and a conditional write or a linearizable read follows before a further challenge. A challenge is a function of the recorded answers, so a stale slot cannot draw a second one.
- **The standby's imported sum.** Its source is never the region that knows the checksum's key. The accumulator compares each imported delta with its verified verdict, and subtracts the others at the seal.
- **Events and readers.** Only administrators and auditors read events. The reader history names no site. A reader cannot reach a delta under another round's number, since pieces and working copies are stored by round.

## Suspected, and tested later

| Suspicion | Result | Fix | Test |
|---|---|---|---|
| Signatures use the padding that hides a round's offenders | **Real.** The simulator's entries had 2,216 bytes at most. With 7 signers, long addresses and the signed carryover, one has 3,953 without offenders and 4,215 with 6, in a block of 4,192. | The block has 5,120 bytes before the sites' part | `test_entry_padding.py` |
| Four long names exceed a member entry's 2,048 bytes | **Real:** 2,448 for an approved reissue, and 3,550 with its signed requests | 2,560, and 4,096 in a pool that stores requests. 4,096 everywhere would double what 4,000 joins send to each site. | The same |
| In a pool of one region, one node's result can count alone | **Real** if the others are slow: a wrong sum was published. | Slow nodes join a plan of one node. Nodes that were named as wrong stay out, since the pool then tolerates no second fault anyway. | `test_wrong_sums.py::test_slow_nodes_check...` |
| A key change between two pipelined copies gives `late` | **Refuted.** The roster fixes the key, so the second copy is refused before a pin starts. | | `test_pipelined_pins.py::test_copy_of_a_commitment...` |
| One observer decides a timeout | **Real.** A region with a wrong timer suspended an honest site in two rounds. | Below | `test_wrong_timeouts.py` |

Timeouts had three options. Treating one like a computed verdict would have reused the attestations, but an attestation asks its recipient to evaluate, and a differing one names a node as wrong; two honest timers differ all the time.
Waiting for a second signature without a limit lets one node stop the round, since a verdict that it has written is final. So the recorder asks the other regions' timers, and a timeout without their signature leaves the delta out and gives no offense.
My first version waited for the second timer until the cutoff. A test with one stopped clock and one lost node then took 54 s for a timeout of 6 s: a node that lags takes the others' round time, and credits the jump to the site.
The same jump lets one fast region pull every node to the cutoff, where two would sign `round_timeout`. One rule covers both: a node abstains if it took 2 s of the audit from others.
Four mutations of the timer were no longer found at their seeds, so they now also remove the second observer. The cost is one round trip for each batch of timeouts, and the later of two timers in place of the earliest of all.

A host that means harm can still get a site suspended that sends its answers to it: it can acknowledge an answer and drop it, or store other bytes. The site signs each answer's hash in its request, but the slot does not keep that signature.
