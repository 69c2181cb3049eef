# A host that subverts etcd can leave a saved delta out

**ID:** known 12 of 0.5.0. **Found by:** a model reading the threat model.

**How it shows.** A host deletes a slot from etcd. Workers that remember the slot end no round, but after their restart two regions sign a revision without that delta. The site's receipt proves the omission.

**Cause.** Every region reads the slots from one Raft cluster, which any voter's host can write to.

**Open.** Only Byzantine consensus on the slots would prevent it, which is out of scope.

**Test.** The expected failure `tests/known_issues/test_lost_data.py::test_saved_delta_is_in_the_report_although_a_host_deletes_its_slot`
