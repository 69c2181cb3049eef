# A damaged owner.json kept a node from starting

**IDs:** storage 17. **Found by:** a model testing the stored data.

**How it showed.** The node exited at every start, and named no remedy.

**Cause.** The decoding error was fatal.

**Fix.** An undecodable or unreadable file counts as absent: the owner is inferred from the content, and the file is written again. Damage that leaves a valid file with another owner still stops that one node.

**Test.** `tests/node/cluster/test_start_state.py::test_a_damaged_owner_file_is_written_again`

**Cost.** None.
