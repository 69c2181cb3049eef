# Behind a load balancer, a client never left a node that sent wrong bytes

`third clients 1`. **Found by:** a model testing the clients.

**How it showed.** A member had only a balancer's address, and one node of three changed a byte of its replies. A site saved false evidence against the pool in 7 of 7 rounds, or abandoned its audits and was suspended, or never got the revision. `replay --follow` exited 1.

**Cause.** Five callers counted addresses to decide how often to ask again, and `leave_node` kept the open connections. [The earlier fix](wrong-refusal-gives-offense.md) had covered only refusals.

**Fix.** With one address, `leave_node` retires the client's sessions, so every later request opens a connection. Requests in progress continue. One function gives the number of attempts: a majority of the addresses, or 10 behind a balancer.

**Rejected, by reasoning.** Closing only the idle connections: a long poll's returns to the pool later, and leads to the same node.

**Test.** `tests/site/test_load_balancer.py`

**Cost.** Behind a balancer, a reply that is wrong on every node is fetched 10 times. A balancer that draws at random still sends all 10 to one node of three in 1 of 19,683 cases, and one that hashes the source address always does.
