# The round's time never ran on nodes that cannot reach their own address

Found by a model testing the fixes to the rounds. [The fix for hung API workers](hung-api-workers.md) caused it, so no release has it.

**How it showed.** Three nodes reached each other, but none its own host, as behind a NAT without hairpinning. Release 0.3.0 closed the round at its deadline of 30 s.
With that fix, the round was still open after 100 s, and nothing bounded it.

**Cause.** The time runs only while a majority has an API worker that has reported to its own core worker. Those reports went to the node's host.

**Fix.** A node's processes reach their own control port at the address that it binds, or on loopback if it binds all interfaces. The certificate is still checked against the host.
Such a node now also takes part in its own reductions, and gets its routing.

**Test.** `tests/node/test_control_address.py`. **Cost.** None.
