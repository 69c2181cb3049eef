# Two slow tests hung after a restore, since no administrator stored their enrollment

**Found by:** a model that ran the slow tests after [the rule on enrollments](enrollment-missing-from-log.md).

**How it showed.** `test_pool_that_has_abandoned_a_revision_replaces_no_backup_that_has_it` and `test_trial_restore_deletes_nothing_that_the_original_pool_has_archived` waited for a revision until their timeout.

**Cause.** They enroll a site through the API after `disconnect_witnesses`, which also stops the fixture's administrator. The pool withheld the revision, as it must.

**Fix.** `PoolFixture` then stores the enrollment with a temporary witness, as `pool enroll` does. The tests are unchanged.
