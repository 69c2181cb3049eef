# One wrong node or one read error ended a late audit

**Found by:** a model testing the [late audits](../late-audits.md). No release had it.

**How it showed.** On three real nodes, a proxy before the first node that the site asked changed one digit of a proof. The site asked no other node, and deleted its trace. Two timeouts then suspended it, as they did before late audits existed.
One injected `EMFILE` had the same effect. By reading, so had one node's wrong status behind a load balancer.

**Cause.** Every error ended the late audit, although the audit inside a round retries both kinds. The majority was that of the site's URLs, and a site behind a load balancer has one.

**Fix.** After an invalid proof the site asks the next node, up to a majority. Behind a load balancer a majority is ten visits, as for other wrong bytes. The site retries an I/O error for 30 s.

**Test.** The two tests with a wrong node in `tests/deterministic/test_late_audits.py`, and `tests/administration/test_late_audit.py` with open deltas.

**Cost.** Behind a load balancer, a late audit takes at least ten more requests. A lasting I/O error delays the next training by 30 s.
