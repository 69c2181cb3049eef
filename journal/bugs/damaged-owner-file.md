# A damaged owner.json kept a node from starting

**IDs:** storage 17. **Found by:** a model testing the stored data.

**How it showed.** The node exited at every start, and named no remedy.

**Cause.** The decoding error was fatal.

**Fix.** An undecodable or unreadable file counts as absent: the owner is inferred from the content, and the file is written again.
A model's sweep over a node's files then showed that one changed bit in a digest or in `node_index` leaves a valid file with another owner, and the node refused its own disk.
A file that is one bit from the expected one now also counts as damaged, if another volume's file is intact. For `node_index`, the shards or the etcd member's name must also prove the owner.

**Test.** `tests/node/cluster/test_start_state.py::test_a_damaged_owner_file_is_written_again`, and `test_no_changed_bit_of_an_owner_file_makes_a_node_refuse_its_own_disk` in `test_foreign_disks.py`.

**Cost.** None.
