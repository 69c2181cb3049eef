# With distant regions, full disks kept a round from ending

**ID:** core 9 and review 4 of 0.5.0. **Found by:** a model reviewing the design; a model testing the core showed it on real nodes.

**How it showed.** A site's first answer was recorded in the metadata while the disks refused its blob. The round was still closed after 1,186 s.

**Cause.** The audit's timeout had to store that blob before its verdict, and failed on every tick. Only the abort omitted answers that did not fit.

**Fix.** Both use `Records.store_answers_that_fit`. The delta gets `evaluation_failed`, which is no offense. A verdict now outranks any number of answers in the slot table, or the other nodes would have ignored the shorter slot.
Storing the answer in the reserve was rejected: no write that a site causes may use the space of the revision and the report.

**Test.** `tests/deterministic/test_wrong_replies.py::test_round_ends_although_full_disks_refuse_a_recorded_answer`

**Cost.** While the disks are full, a forger can abandon its audit without an offense, as it already could after `MAX_STORAGE_OUTAGE_S`.
