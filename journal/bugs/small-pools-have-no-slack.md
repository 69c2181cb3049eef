# Most pools below 8 sites tolerate no faulty witness

**ID:** `known 6` of 0.5.0. It is fixed from 4 organizations and a quorum of 3 on, and so for every default pool but that of three.

**Found by:** the developers; a model that read the journal listed it again.

**How it showed.** One site that is rolled back with the nodes lets a recovery reuse the number of a final revision.

**Cause.** W + R was only n + 1 in those pools, and in every pool whose quorum is at most a third of it.

**Fix.** From a W of 3 on, R is at least n − W + 2. The nodes appoint the new set by themselves.

**Cost.** These are the binomial probabilities that R sites answer at once, if each does with probability 0.9.

| n, quorum | R before | R now |
|---|---|---|
| 4, 3 and 5, 3 | 3 and 4 | The same; they had a slack |
| 6, 3 | 4: 0.98 | 5: 0.89 |
| 7, 3 | 5: 0.97 | 6: 0.85 |

**Open.** At W = 1, the faulty site is the only holder of the revision, so no evidence is left anywhere. W cannot rise: it would exceed the sites of a published round, or make a dead site impossible to revoke.

At W = 2, a slack needs R = n. Any three of these exclude the fourth: three sites, one absent in a round, one absent in a recovery, and one faulty. R = n was rejected, since the faulty site could then block each restart by staying silent.
So could one that the administrator has just revoked, which `test_key_that_was_withdrawn_after_the_last_round_never_works_again` forbids. The way out would be a discontinuity, which gives up the same revisions.

**So the fork at W = 2 is a choice, and not inherent.** I tried R = n, by setting `MIN_WRITE_QUORUM_WITH_SLACK` to 2. The simulator's case of three sites then no longer forks.
But all three sites answer at once with probability 0.73 instead of 0.97, and a restore beside one absent or revoked site needs `--abandon-sites`. All four existing cases that I selected for having such a site failed:
both of the test above, `test_a_restore_from_an_old_backup_continues_the_chain_of_the_sites` and `test_site_takes_part_after_a_recovery_has_abandoned_its_key_rotation`. A stolen key that can block each recovery seemed the worse fault, so the change was undone.

**Test.** In `tests/deterministic/recovery/test_scripted_outages.py`, `test_site_that_is_rolled_back_with_the_nodes_starts_no_second_chain_at_a_quorum_of_three` forks without the fix. The expected failures are the same test at a quorum of two, and the one without a suffix, at W = 1.
