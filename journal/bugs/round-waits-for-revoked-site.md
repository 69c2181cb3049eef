# A new site trained for a result that only a revoked site could make final

**ID:** `pilot 1` of 0.5.0.

**Found by:** a model that ran a pilot from the manual.

**How it showed.** The only site stopped for good, and was revoked and replaced. The next round's revision was withheld, and the status asked for the revoked site without saying that it was revoked.

**Cause.** The previous witnesses must store their successors' appointment. The opening did not check whether they still could.

**Fix.** No round opens while a witness set that counts has fewer than W organizations with a current key. The status says at once which revoked or replaced daemons can end the wait, and that a discontinuity of a running pool keeps every revision. The wait itself stays: without it, disks from before the revocation would resume with the revoked site.

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_no_round_opens_while_only_revoked_sites_could_make_it_final`; `benchmarks/cases/witnesses/pool_waits_for_revoked_site.py`

**Cost.** One local metadata read for each opening.
