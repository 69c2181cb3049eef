# A site cannot replay the whole round

**IDs:** model 18. **Found by:** a model listing what the journal and the manual admit. **Status:** no bug.

A site may not read other sites' deltas, so it cannot recompute their sum. Its replay lists each omission, and `--auditor-key`, `--cosignature` and open deltas cover them. A cosignature of another head fails the replay on purpose. A bundle's key can only be known from outside, and the replay prints it.

One statement was wrong: docs/access.md said that a site recomputes its penalties. It checks that they carry over, as its `Not checked` line always said. The page is corrected.

**Test.** `tests/administration/test_delta_access.py::test_site_reproduces_each_hash_and_says_what_it_did_not_check`
