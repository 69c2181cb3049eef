# An error that a processor repeats was published (open in part)

**Found by:** the models that fixed and tested [the stripe's encoding](stripe-encoding-error.md). It was shown by injected errors, and not on a defective processor.

**How it showed.** One node changed a bit in both encodings of its stripe, or in both evaluations of a delta. The published revision did not follow from its deltas.

**Cause.** Both executions ran in one thread of one node, and so usually on one core.

**Fix for the stripes.** Each node also collects the sums of the preceding node's stripe, encodes it, and sends that digest in a header of its own stripe. Every node compares all pairs before it stores the revision.
A difference fails the attempt, and the later attempts leave out each minority in turn, as before. The check needs no node that the attempt did not already need.
Nodes of 0.2.0 and 0.3.0 serve the sums through the same endpoint. They send and check no such digest, so the check is complete only once all nodes are upgraded.

**Fix for the rest.** The two executions run on halves of the process's CPUs that share no physical core. That covers the gates, a failed audit, the round's references, the review, and a single node's stripe.

**Still open, on a single node,** where no second machine exists. An error in a verdict or a review that both halves repeat, as with one core, a defect in a shared cache, or virtual CPUs that the host runs on one core. A passed audit runs once.

**Failed fix for the verdicts.** With [`peer_verdicts.patch`](../../experiments/peer_verdicts.patch), a node records a verdict only after a peer has computed the same one, and asks a further peer after 2 s.
In the deterministic simulation the faulty node's verdicts were not recorded, the round was published, and 250 schedules had no violation. But it broke both limits of `test_node_loss.py`:
after a killed node, 150 deltas took 343 audits against a limit of 180, and after a paused one the round ended in 6.04 s against a limit of 6.
Each payload and its answers also cross the network again, and each verdict waits for a second node's queue. It was not run on real nodes, and was reverted.

**Fix for the verdicts (`known 17`).** The cross-check of regions now also runs between the nodes of one region. The evaluator sends its attestation to one other node, which evaluates the delta and records the verdict if it is equal.
A difference or a delay adds a third node, and the outvoted one is named and loses its share. It replaces the second run of the gates on the same node. Only the first node adds the delta to its sum, so the publication is unchanged.
The earlier attempt was judged by a limit of one audit a delta, which no second opinion can meet. `test_node_loss.py` now expects two, as with regions, and keeps its limits on the time.

**Test.** `test_error_that_one_node_repeats_in_both_encodings_is_not_published` and `test_error_that_all_cores_of_a_node_repeat_in_an_evaluation_is_not_published` (an expected failure for one node) in `tests/deterministic/test_stripe_faults.py`,
`tests/aggregation/test_confirmed_verdicts.py::test_error_that_one_core_repeats_gets_no_verdict`, and `tests/concurrency/test_core_groups.py`.
Two tests in the first file count the sum transfers of one attempt, which are now 12 and not 6.

**Cost.** The nodes exchange twice the bytes of the partial sums, encode three stripes and not two, and compute the references a third time. One evaluation or encoding can use only half of a node's cores.
`close_round.py burst --sites 8` ran alternately, with the whole pool on three cores of a shared machine. A round took 4.10, 4.11 and 4.30 s before, and 5.10 and 3.69 s after; its publication 1.40, 1.38 and 1.51 s before, and 2.44 and 0.94 s after.
With `full` on 5 nodes that shared five cores, two links fell from 400 to 8 Mbit/s during the exchange. The publication took 5.0 and 6.9 s before, and 11.4, 12.2 and 14.7 s after, of a budget of 15 s. Large pools were not timed.

With the second node's verdict: `simulate` with 16 `small` sites and 3 nodes of one region, on three loaded cores, three alternating runs of three rounds. After the first round, the nodes' CPU time for a round rose from 4.4 to 5.1 s to 5.3 to 6.3 s,
and `burst_s` from 1.6 to 1.9 s to 2.0 to 2.6 s. The later build also serves 16 [round copies](restore-loses-ended-rounds.md) a round, and the two costs were not separated.
With one node of three killed and another's key revoked, a round now waits: it published once the killed node returned, 66 s after its opening, with no penalty.
