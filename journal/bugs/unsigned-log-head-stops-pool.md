# Any member stopped the pool with an unsigned log head

**Found by:** a model testing the guards (`guards 2` of 0.5.0).

**How it showed.** A viewer sent the current epoch's promise with a head whose index it had raised, and the pool entered a recovery. A site that repeated this caused about 700 recoveries in 70 s, and no revision was published.

**Cause.** One function decided that the report superseded the pool, and returned only an epoch. Its caller guessed from that epoch which message to verify, and chose the promise.

**Fix.** `find_superseding_message` returns the signed message on which it relied, and the caller verifies that one.

**The same mistake elsewhere.** The table test changes each field and signature of 13 kinds of message, and of the request's own signature. It found no further decision on an unverified field.

**Test.** `tests/node/test_tampered_messages.py::test_changed_message_is_refused_and_changes_nothing[prepare_later_head]`

**Cost.** None.
