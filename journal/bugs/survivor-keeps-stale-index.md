# A survivor lost its claim to a current log, and a majority waited for the absent node

**Found by:** one run of `test_a_majority_serves_after_an_orderly_restart_while_the_third_node_is_down` on an overloaded machine. 24 further runs passed, so the cause is from its log and the code.

**How it showed.** One node was down and excluded, and a second restarted in order. The restarted node first saw the survivor's two voters. Once the survivor had stopped its member, both waited: "nodes [2] may have the only current log".

**Cause.** A supervisor reads its member's applied index, and then the voters. If the exclusion is applied between the two, the voters are new, and the index is old. The restarting node sees the new voters and stops.
The next probe would have corrected the index, but both calls required a leader. The survivor then found a change of the members after its index, and dropped its claim.

**Fix.** Both calls work without a leader, and precede the member's stop.

**Test.** `tests/node/cluster/test_absent_node.py::test_a_survivor_without_a_leader_updates_the_index_of_its_voters`. **Cost.** None was measured.
