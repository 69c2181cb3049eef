# An interrupted `pool enroll --reissue` of many members stopped halfway

**Found by:** a model testing the fixes to the guards. No release had it.

**How it showed.** A node was killed while it reissued 4,000 members. The command exited 1 with `conflict`, and 500 of its 4,000 invitations were valid. One site's key rotation did the same.

**Cause.** [The request carries one hash](late-member-request.md) of all records that it replaces, and the node writes 500 members in a transaction. After the first of them, a retry compared that hash with the hash of the remaining records.

**Fix.** After a `conflict`, the command lists the members. If some have their new enrollment, it sends the others with the hash of their records as it first read them, so another administrator's change is still refused. Accepting any request of which one member is enrolled was rejected: a late copy could then undo a revocation.

**Test.** `tests/node/test_member_writes.py::test_interrupted_reissue_continues_unless_an_administrator_changed_the_rest`

**Cost.** One more listing of the members after a `conflict`.
