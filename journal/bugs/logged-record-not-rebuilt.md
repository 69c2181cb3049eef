# A damaged member or settings record on a single node stopped all openings

**ID:** `known 52` of 0.5.0.

**Found by:** the developers; a model that read the journal listed it again.

**How it showed.** The status asked for a restore from a backup, although the node's log had the record.

**Cause.** The repair did not read the log.

**Fix.** It takes the logged value that matches what remains of the stored value or of its checksum.

**Test.** `tests/node/cluster/test_record_repair.py::test_damaged_records_are_rebuilt`

**Cost.** None without damage.
