# Partly fixed: a reader that a site does not list read its verdicts and error report

`fourth clients 3`. **Found by:** a model testing the clients.

**How it showed.** A site had `readers = ["admin"]`. An auditor that was enrolled later got none of its deltas, but `pool explain` showed it the site's verdict, weight, norm and residual in an earlier round, and its error report.

**Cause.** `has_reader_list` guarded only the blobs of submissions.

**Fixed for auditors.**

| Source | Rule |
|---|---|
| A report's blob, and the dashboard's page of a round | Refused if the round opened before the auditor's enrollment and has a listed delta |
| The dashboard's pages of the sites | They start after the newest such round, and omit a round that was open at the enrollment. The index marks the other rounds, so one that 0.5.0 has indexed counts as listed. |
| Error reports, and the findings in the status | An auditor gets only those that score a revision from after its enrollment. A site with a list checks the readers before each report. |

An error report does not say whether its site has a list, and a new field would change a signed message. So that rule applies to every site.

**Cost.** A new auditor sees a site's error only after the next revision. In a pool with a list, its replay starts one round later, since it reads the previous report. `pool explain` fails for the three rounds before a hidden report, and while the base revision is of one.
Its backup is refused unless the directory already has the hidden reports. At first it omitted them and succeeded. A model testing this change restored such a backup while the sites lacked their copies: every replay from round 1 failed, also a site's and with `--allow-lost-rounds`.

**Open.** An unlisted administrator still reads all of this. A report is one hashed blob, so a backup needs it whole, and a restore that replaces the administrator's key makes that one a later reader: with the same rule, the pool's only administrator could never
back up its earlier rounds again. Any reader also sees the site's membership and present standing, which each later roster and report has, and which a replay checks. A site of 0.5.0 can send one more error report before it declines a round.

**Tests.** `test_unlisted_auditor_gets_no_earlier_verdict_or_error_report` in `tests/administration/test_accountability.py`. The expected failure is `test_unlisted_administrator_gets_no_earlier_verdict`.
