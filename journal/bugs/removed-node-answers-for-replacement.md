# A removed node was taken for a replacement

**IDs:** operator-c 4. **Found by:** a model testing the operator's tools. Its report was lost, so the trigger below was found again from a one-line summary.

**How it showed.** After a shrink from 5 to 3 nodes, node 1 was moved to the address of node 3, whose process still ran. The pool gave up node 1 although no replacement had started.

**Cause.** Any supervisor's status from an address counted as that of the node with that address.

**Fix.** The reply names the node's index in a header, and one with another index counts as no reply. That also covers `add-node` with the hosts of removed nodes in another order. A field of the status was rejected, because earlier releases refuse unknown fields.

**Test.** `tests/administration/test_node_replacement.py::test_removed_node_does_not_answer_for_a_node_that_moves_to_its_address`.

**Cost.** One header.
