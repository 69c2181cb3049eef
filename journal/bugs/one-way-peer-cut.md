# A node with a one-way cut of the peer port held uploads for up to 40 s

rounds 7. Found by a model testing the rounds under faults.

**How it showed.** A node could not reach the others' peer ports, while their requests reached it. It stayed ready, and held each upload for 11 to 40 s.

**Cause.** Every request from a peer reset that peer's silence, so a peer that never replied stayed live.

**Fix.** A peer is pinged whenever it has not replied for 0.2 s, and its requests keep it live for at most 4 s without a reply. A node that reaches no majority of the peer ports names itself as slow, so sites leave it and it publishes last.

**Test.** `tests/storage/blobs/test_peer_port.py::test_peer_that_sends_requests_but_never_replies_is_unreachable`.

**Cost.** A link that delivers no reply for 4 s is reconnected.
