# A later backup with a lost report restored less than the earlier one

`fourth operator 4`. **Found by:** a model testing the operator's tools.

**How it showed.** A node's report of a recent round was damaged, and the next backup [recorded it as lost](lost-report-blocks-backups.md). The restored pool lacked that round, although every site had its copy. A restore from the earlier backup returned it.

**Cause.** A recovery asked the sites only for the rounds after its last usable report, never for a gap before it.

**Fix.** The restore gives the recovery the manifest's `lost_report_rounds`. Once the later rounds are complete, it asks for each of those that is among the newest 128, oldest first. The sites then return that round's deltas, as for any other.

| Option (by reading) | Why it lost |
|---|---|
| Cut the backup's history at the first lost report | If no site has that copy, every later round is lost too. |
| Ask for the gaps first | The same, since a recovery names one missing round at a time. |
| Each recovery checks 128 reports | It would delay every restart, and an archive that does not answer would stop it. |

**Cost.** One metadata read for each plan. If no site has the copy, the sites wait 30 s for each other.

**Limits.** A round that no site keeps hides the later gaps. A running pool does not ask for a lost report, and `replay --allow-lost-rounds` still fails at one.

**Test.** `tests/node/cluster/test_round_copies.py::test_sites_return_the_rounds_whose_reports_the_backup_lacks`.
