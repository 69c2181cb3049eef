# The round's time ran while no majority had an API worker

rounds 4, and lead 3 of that report, which another model reproduced as first-pass core 6. Found by a model testing the rounds under faults.

**How it showed.** The API workers of all nodes hung for 110 s during the audits. All six honest sites got `audit_timeout` and an offense.

**Cause.** The clock stopped on reports of failures, which only running API workers send.

**Fix.** A heartbeat says whether an API worker has reported within 2 s, and the clock runs only while a majority of available nodes has one. A heartbeat of an earlier release lacks the field and counts as having one.
Lost and silent nodes also count as unable to store, together with the nodes that have failed since a submission was last stored. That covers one site that tries seven nodes in turn, too.
That site needs 18 s to mark a majority, so a heartbeat also says whether its node reaches a majority of the peer ports, which needs no upload.
Counting every failure of the last 8 s was rejected: a node's death fails some requests on the survivors, so a minority's fault would have stopped the clock.

**Test.** `tests/deterministic/test_node_faults.py`, case `hung_api_workers_of_a_majority`; `tests/node/test_round_clock.py`.

**Cost.** Optional heartbeat fields, which a node sends only to a peer that asks for them. While a largest minority is lost, one failed request on another node stops the time until the next stored submission, for at most 8 s.
