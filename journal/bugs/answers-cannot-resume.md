# Audit answers could not resume

**Found by:** a model testing the fixes to the site, after another tester's lead.

**How it showed.** Behind a proxy that cut each connection after 1 to 3 s, with uploads capped at 4 Mbit/s, an honest site's deltas were saved. Its third answer never arrived, so it got `audit_timeout` twice and was suspended.

**Cause.** A node discarded an interrupted answer, and the site sent it again from its start.

**Fix.** A retry asks for the node's `answer_offset` with the status that it already fetched, and sends the rest with `?offset=`. It signs the hash of the whole answer. The node keeps one partial answer for each challenge, until the round ends. The first attempt is unchanged and cannot resume. Nor does a retry resume an answer that has fully arrived, because that would interrupt its replication.

An earlier release's node reports no offset, and an earlier site asks for none. If a load balancer passes the rest to an earlier node, the hash fails, and the site sends whole answers from then on.

**Test.** `tests/node/test_resumed_transfers.py`

**Cost.** Two query parameters and one optional reply field. A site's partial answers can hold reserved space until the round ends.
