# Open: one host and one site together can pass a forgery in both regions

**Found by:** a model reading the project's own records (`known 33` of 0.5.0).

**How it showed.** By reading. A host that knows the seeds lets a site search for a forgery that they miss. Only the gates remain, against promise 7.

**Cause.** The round's secret is in the round state, which every replica has.

**Why it is open.** No fix was built. A seed needs a share from each of two regions. Sites of 0.5.0 verify one VRF proof under the record's key, so the regions would have to compute that proof together, from a key that no node holds and that survives the loss of any region. That is a distributed key generation at each opening, and a round trip between regions for each challenge. Encrypting the secret for the nodes would not help, since the host is a node.

**Test.** `tests/deterministic/test_forged_administration.py::test_one_replica_does_not_determine_the_challenges_of_the_open_round`, an expected failure
