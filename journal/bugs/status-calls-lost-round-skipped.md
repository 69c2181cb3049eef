# `pool status` called a lost round skipped, although it had published

**Found by:** a model testing the operator's tools.

**How it showed.** After a restore, the command printed "Round N was skipped" for the round that had published the head. The dashboard had the same mistake.

**Cause.** The placeholder report of every lost round has a skip and no revision.

**Fix.** The status takes the revision from the head. The dashboard shows "report lost".

**Test.** `tests/administration/test_lost_round_status.py`

**Cost.** `last_ended_round` can have both a `revision` and the `skip_reason` `round_lost`.
