# An honest site keeps an offense although it answers late

**Found by:** models that tested [late audits](../late-audits.md). They saw the first and third case, and read the second. The simulator shows all three. They are open.

**How it shows.** An honest site's audit times out, and the site offers its late answers. The offense stays. A first one is excused, and a second within 96 rounds suspends the site. `pool reinstate` lifts the suspension. No revision is wrong.

| Case | Cause | A fix would need | Rejected |
|---|---|---|---|
| A restore from a backup that precedes the timeout | No node has the delta, so the late answers cannot be verified. | A request in which the site uploads the payload again, with its own limits and retention | Passing an unverifiable audit: each lost delta would be a free draw for a forger. |
| A host overwrites the pass before the round closes | The record `late_audits/NAME` is the only copy. | Each region keeps the passes that it has signed, and refuses a report without them. | The site repeats its audit before its next delta: the host can overwrite it again until the close. |
| A growth from three regions to five, then the loss of two of the three | The late challenges need all [region keys](one-host-knows-audit-seeds.md) of their round. The surviving region lacks its own, and later regions have none. The site waits for two openings, and so also misses a round. | Dealing earlier keys to later regions, so that no host can have all, even one whose region was renamed | Giving later regions every key: one host could compute the seeds. |

None of these fixes was built. Each changes the protocol or the trust in one host, and the cases were examined on the day of the release.

**Tests.** Three strict expected failures at the end of `tests/deterministic/test_late_audits.py`. The first deletes the payloads instead of restoring a backup. The third has a passing control, which loses the two new regions.
