# After `site rotate-key`, a revision that needed that site was withheld for up to 25 s

**ID:** `follow-up 10` of 0.5.0.

**Found by:** a model that followed up the other testers' leads.

**How it showed.** The revision was served 10 s late.

**Cause.** The witness kept the previous key until the site's own long poll was refused, and that poll waited for the revision.

**Fix.** A witness whose key is refused loads the site's credentials again.

**Test.** `tests/site/test_witness.py::test_witness_continues_with_a_rotated_key`

**Cost.** None.
