# A start from old disks lost the open round after any change of members or settings

**ID:** `records 2` of 0.5.0.

**Found by:** a model that checked the clients' record under faults.

**How it showed.** The round read `round_lost` although every site was online and the nodes had the round before it.

**Cause.** The opening wrote a roster and a change proof as blobs, which older disks lack.

**Fix.** The opening's entry has the roster's difference from the previous one, and the proof without its members. The recovery rebuilds both, and stores them if their hashes are the record's.

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_open_round_continues_on_disks_that_lack_its_roster_and_proof`

**Cost.** An opening after many changes has a larger entry. Above 1 MiB, which is about a thousand signed changes, it omits the record, and a rollback still loses that one round.
