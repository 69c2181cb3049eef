# A revoked key finished a request that it had opened

**IDs:** guards 1. **Found by:** a model testing the guards.

**How it showed.** A revoked administrator trickled a reinstatement of itself and then revoked the other one. A revoked site finished its last answer, and its delta was combined.

**Cause.** A request was authenticated once, before its body, and the body had only an idle timeout.

**Fix.** Every metadata transaction inside a request also compares the caller's member record, through a context variable, so no route can omit it. After a harmless change of the record the transaction is repeated. The caller is checked again after a message body, which covers routes that write only blobs, and such a body must average 2 kB/s after 30 s. Passing the condition as an argument was rejected: it would have touched every transaction, and a new route could forget it.

**Test.** `tests/node/test_member_writes.py::test_revoked_administrator_cannot_reinstate_itself`, `tests/node/test_route_guards.py::test_every_write_refuses_a_key_that_is_revoked_during_its_body` and `::test_every_route_ends_a_trickling_body`

**Cost.** One more comparison of about 250 bytes in each transaction of a request, and one more read after a failed one.

**The tests' gap.** A model that audited the records found that payloads, answers and the four uploads of a restore replied 409 before their bodies in those tests. They now run in an open round and in a restored pool,
with bodies that succeed under an unchanged key, and require that a revoked or replaced key leaves their metadata unchanged. Every route's rate limit has a test with a manual clock. This showed no further bug, and two things that `docs/api.md` now states:
a restore accepts a revoked site's last key by design, also during a body, and a trickling answer ends with `offset_mismatch` only once its ended round's uploads are deleted.
