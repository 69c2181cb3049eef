# A late copy of `pool enroll` undid a join and a revocation

**IDs:** operations 6. **Found by:** a model testing the operator's tools.

**How it showed.** A link with 25 s of latency delivered the first copy of the request after its retry had succeeded. Two members returned to `invited`, and a used invitation bound a second key.

**Cause.** The three requests that change members had no precondition.

**Fix.** An enrollment carries a hash of the records that it replaces, without the keys, which members change themselves; a member that already has the request's invitation is left alone. All three requests carry an ID, and a completed ID is stored and compared by every transaction of a later copy. Both are query parameters, which older nodes ignore. A global ticket for member changes was rejected, because a stolen administrator key could have drawn tickets to block its own revocation. A revocation or reinstatement that never got a reply can still take effect late, as any request with an unknown outcome can.

**Test.** `tests/node/test_member_writes.py::test_late_enrollment_undoes_no_join_and_no_revocation` and `::test_late_reinstatement_does_not_undo_a_later_revocation`

**Cost.** One metadata record of 52 bytes for each such command, kept for ever.
