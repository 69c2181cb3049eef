# `replace-node --host` gave up a disk that a repair needed

**IDs:** node-changes 1, first-pass core 4. **Found by:** models testing node changes and the core.

**How it showed.** With a move of node 2 pending, node 1 lost its blobs. The move committed, and up to 78 of 120 saved blobs were unreadable.

**Cause.** A node reported its repair once for each start, and the supervisor and the resizer both kept that answer. The guard was skipped if the old node missed two polls.

**Fix.** Maintenance renews `recoding.json` every second and deletes it when it stops being true; nothing keeps an earlier answer, and the resizer plans again under the lock. A silent node is replaced only once a majority, and every node that answers, has checked that it can rebuild all blobs without it, or after 10 minutes of silence, as for a draining node. The file's time is no longer compared with the supervisor's start, so a clock that steps back blocks no change. Two short silences of a draining node around one long repair no longer count as one.

**Test.** `tests/node/cluster/test_failure_margin.py`, `tests/storage/blobs/test_margin.py::test_report_of_a_complete_repair_is_withdrawn_until_the_damage_is_repaired` and `::test_node_reports_whether_a_blob_needs_an_absent_node`. `test_failure_margin.py::test_supervisor_reports_only_a_current_repair` covers the clock.

**Cost.** The replacement of a dead node waits for the others' checks, and for 10 minutes if a blob is unreadable without it. In a mixed pool, a node of an earlier release that has restarted since the loss also causes that wait.
