# An honest site kept an offense although it answered late

**Found by:** models that tested [late audits](../late-audits.md). They saw the first and third case, and read the others.

**How it showed.** An honest site's audit timed out, and the site offered its late answers. The offense stayed. A first one is excused, and a second within 96 rounds suspends the site. No revision was wrong.

| Case | Cause | Fix | Rejected |
|---|---|---|---|
| A restore from a backup that precedes the timeout | No node had the delta. The site [returned it](restore-loses-ended-rounds.md) in the background, but the late audit could come first, and the node cached its failure. | Before each transcript, the site returns the payload if the nodes lack it. An absent blob is not cached as a result. | Passing an unverifiable audit: each lost delta would be a free draw for a forger. |
| A host overwrites the pass before the round closes | The record `late_audits/NAME` was the only copy. | The site keeps both regions' signatures, and signs them into its next commitments. Only a saved delta makes the charge final, and that delta now carries the pass. | Each region refuses a report without the passes that it has signed: a restarted region would disagree with the other, and stop the round. Repeating the audit: the host can overwrite it again. |
| A growth from three regions to five, then the loss of two of the three | The late challenges need all [region keys](one-host-knows-audit-seeds.md) of their round. The survivor lacked its own, and later regions had none. | A later region gets all keys of an earlier set but one. The regions take turns, a renamed one keeps lacking the same key, and the key set stores the choice. | Giving them every key: one host could compute the seeds. Choosing anew in each key set: a host would collect them all. |
| The site restarts between its pass and the next report, and the nodes are rolled back | The late answers were only in memory. | They are in `late-audit.json`. | |
| The site returns after the retention has deleted its delta. A model testing the core saw this and the next case. | The nodes took no blob of an expired round. | They take the payload of an owed audit, until the round's next check. | Retaining it: a site that never returns would keep it for good. |
| Rounds of 10 s on saturated cores: 4 of 7 late audits were abandoned, and a site was suspended twice. | The site gave up after two openings. | It also waits 180 s, and misses those rounds. | |

The pass stays out of commitments in a pool of one region, where one revoked node key could forge it.

**The carried pass first cleared a forger too.** A model testing this fix showed it on real processes. The pass names a round and a site, and no commitment. A site passed the late audit of a skipped round while the other sites were down,
and a rollback reopened that round. The site abandoned the audit of another delta there, and the old signatures removed the offense. Now a node gives out the signatures only once the round's end is final, as it does the secret.
Until then the pass counts through its record alone, and each confirmation waits up to 5 s. Naming the commitment was not tried: a standing lacks its hash, so each report would read the earlier one.
The test is `test_site_gets_the_signatures_of_a_pass_only_once_the_end_of_its_round_is_final`.

**Tests.** The three former expected failures in `tests/deterministic/test_late_audits.py`, and a test of signatures from one region, another round or another site. `test_region_keys.py` checks the deal.
`tests/administration/test_late_audit.py` has the restore, the retention, the erased record and the restart on real nodes.

**Cost.** One request before each transcript. About 430 bytes in up to two commitments after a pass; with open deltas, they show other sites that the audit has passed. One file of the answers' size.

**Limits, by reading.** The offense stays if no site has a copy of the round's report, or if a host erases each write before the site has read it.
A removed host that returns under another name may get the one key that it lacked, for the rounds from before its removal.

## Audits that leave nothing owed

A lead asked whether a forger can cause one, and so get a free draw. By reading, it cannot without a host or an administrator.

| Ending | Who causes it |
|---|---|
| A timeout that no second region confirms | A leader that gets no confirmation retries until after the audits' cutoff. So every other region must be lost, or must have missed the audit's time. Owing it would let one host impose late audits, with answers that it has forged. |
| An abort | An administrator |
| A restart of all nodes | Their operators. It is the known [second draw](second-challenge-after-rollback.md). |
