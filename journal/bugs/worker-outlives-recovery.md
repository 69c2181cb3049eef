# A worker that outlived a recovery refused a repeated submission as late

**ID:** review 8 of 0.5.0. **Found by:** a model reviewing the design.

**How it showed.** A recovery lost the open round's slots under a running API worker. The worker remembered that the site had a slot, did not pin its commitment again, and answered `late` in an open round.

**Cause.** A worker ended only if the recovery had moved the round's position back. Its caches of slots, sums and results do not name the epoch.

**Fix.** Any recovery ends each API and core worker that has served, and the supervisor restarts it. Keying each cache by the epoch was rejected, since the next cache would forget it.

Our first version ended a worker whenever the epoch changed. That also restarted every worker of a new pool, whose first appointment of witnesses starts an epoch without a recovery. The test now counts the exits.
The second also restarted those of an idle pool, which a dashboard test caught: a page that reloads while the port is closed stops reloading. A worker now stays if no round was in progress and the stored state is unchanged.

**Test.** `tests/deterministic/test_wrong_replies.py::test_recovery_ends_each_worker_that_has_served`

**Cost.** One restart of the workers on each node that runs through the start of a recovery during a round. An open dashboard page may then need a manual reload. Workers that start into a recovery are not affected.
