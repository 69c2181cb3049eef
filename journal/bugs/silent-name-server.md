# One name lookup that timed out stopped the pool

dependencies 2. Found by a model checking assumptions about DNS and libraries.

**How it showed.** One node was lost and its name got no reply. After an API worker restarted, the two healthy nodes never reconnected.

**Cause.** Each connection attempt started a lookup that cannot be cancelled and takes 10 s, and libuv runs two at a time. The queue grew without a bound.

**Fix.** `concurrency/name_lookups.py` runs at most one lookup for each host, in a thread of its own. If it fails or takes over 0.1 s, the last known addresses are used. The peer port and the control port use it.

**Test.** `tests/concurrency/test_name_lookups.py`.

**Cost.** After a change of a node's address with a slow name server, one connection attempt goes to the old address.
