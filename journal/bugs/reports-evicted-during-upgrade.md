# Reports were evicted while a node ran 0.3.0

**IDs:** a lead. **Found by:** a model testing the pool. The trigger was derived from the code.

**How it showed.** On 3 real nodes, node 0 was upgraded and then returned to 0.3.0. After nodes 1 and 2 were upgraded, each evicted 6 reports. 0.3.0 counts an evicted report as missing.

**Cause.** Each node recorded once that its release expects evicted reports, and that record outlived the downgrade.

**Fix.** Eviction waits for `checksum_stage`, which is written while all nodes run this release, and after which none can return. The nodes' own records are no longer written.

**Test.** `tests/node/test_ledger_catalog.py::test_reports_are_evicted_only_once_no_node_can_return_to_an_earlier_release`. With the fix, the real nodes kept all reports until node 0 was upgraded again, and then evicted them.

**Cost.** None.
