# One node's wrong refusal gave an honest site an offense

**ID:** review 5 of 0.5.0, and the second half of known 50. **Found by:** a model reviewing the design.

**How it showed.** One node of five answered an audit's answer with `not_found`. The site dropped its audit, and got `audit_timeout`.
Behind a load balancer, one node's signature error was final too, because the client counted addresses and had one.

**Cause.** Only `unauthenticated` needed a majority's word.

**Fix.** Every permanent refusal of a commitment, a payload, an answer or a submission's status needs a majority of the addresses, or 5 s without another reply. A client with one address for a pool of several nodes tries five connections.
At first, another node's `node_busy` counted as no reply, so a refusal stood under load; a model testing the fix read that.

**Tests.** `tests/deterministic/test_wrong_replies.py::test_wrong_refusals_of_one_node_cost_no_site_its_delta`, `tests/site/test_transport.py::test_refusal_behind_a_load_balancer_needs_several_connections`

**Cost.** A correct refusal takes one more request on three nodes, and two more on five. A balancer that keeps a client on one node defeats the repetition.
