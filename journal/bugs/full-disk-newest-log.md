# A full disk with the only most recent log kept a restarted pool down

- **ID:** core-g 5. **Found by** a model testing the core.
- **How it showed:** all nodes stopped, the leader with more entries than the others and 0 bytes free. There was no quorum in 90 s.
- **Cause:** the founder copies its log to the same disk. etcd's preallocated 64 MB segment was deleted only afterwards.
- **Fix:** a member deletes that file when it starts to wait. In the tester's case, the other nodes were ready after 16 s.
- **Limit:** the copy and the new member must fit in the released space.
- **Test:** `tests/node/cluster/test_slow_founder.py`.
- **Cost:** none.
