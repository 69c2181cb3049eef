# The status named a node as wrong for another node's error

**Found by:** models reading the tally of results, in two leads. Both were then reproduced. No revision was wrong.

| Case | How it showed | Cause |
|---|---|---|
| One region: a wrong vote in an attempt that failed, and right votes in the next | All three nodes were named. | The tally names a wrong plan's nodes unless they are right alone, and one region tests no node alone. |
| Several regions: a node's only error is the export of its [prefetched sum](../sums-before-the-seal.md) | In the simulator, each of four such nodes had only its partner named. | A right vote of the same attempt counted as proof of equal inputs, but each node had combined the other's export. |

**Fix.** In one region, two nodes encode each stripe, so only the node of a wrong vote is named. A vote from prefetched sums now says so, and proves nothing about the partner. Both nodes then compute the result alone.
If one is wrong, only it is named. If both are right, no result can tell a wrong export from a wrong import, so both are named, and each message says that the error is in one of the two.
A vote that follows the commit cannot be tested: its node is named, with the same message (one of the four cases).
The first version also named a partner that had the agreed result, if the round ended before its test. The search found that in seed 250302069. Such a partner is now only mentioned in the message.

Verifying each export against a keyed checksum of the sender's sum would find the sender. It was not built: it adds two passes over the sum to each healthy round, to improve a message.

**Tests.** `tests/node/test_agreement.py`, and `test_wrong_export_alone_is_not_attributed_to_the_partner` in `tests/deterministic/test_sum_prefetch.py`. The simulator had used `export_stripe` for a node's own sum too, which hid the second case.

**Cost.** After a wrong vote from prefetched sums, the commit waits for the two tests, as it does for stripes.
**Open:** a transient error in one node's own sum looks like a wrong export, so its correct partner is named with it. The search counts that as a false accusation; seed 250400822 is a strict expected failure in `test_schedules.py`.
Naming only the node of the wrong vote would bring back the second case above, in which only the correct node is named.
