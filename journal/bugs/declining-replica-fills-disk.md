# A site that declined its rounds kept their copies without a limit

**Found by:** a model reading [the round copies](restore-loses-ended-rounds.md). Only a unit test has shown it.

**Cause.** A replica fetches each round's copy, but removed old rounds only before a training. A site that declined for its disclosure limits, its readers or its disk never got there.

**Fix.** It also applies the limits of 128 rounds and of `max_disk_gb` before each download.

**Test.** `tests/site/test_kept_rounds.py::test_replica_that_declines_every_round_stays_within_its_disk_limit`.
