# Disks from before the first sites ran started a second chain

**ID:** `known 1` of 0.5.0, which called it inherent.

**Found by:** the developers; a model that read the journal listed it again.

**How it showed.** The nodes returned to a snapshot of the new pool. Any command of the administrator resumed it, and another site got a second revision 1.

**Cause.** Sites replace the administrator as the witnesses without its acknowledgment, so its log did not show the appointment.

**Fix.** Its log does name every site that could be appointed. While the administrator counts as the witness, a recovery also waits for each enrolled site and administrator. An invited one answers by trying to join. See [the design](../witness-enrollments.md).

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_disks_from_before_the_first_sites_ran_start_no_second_chain` and `::test_join_attempt_answers_for_an_invited_site`

**Cost.** A restart before the first appointment needs all of those members, or the root key. It needed one command.
