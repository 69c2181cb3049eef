# A clock before the certificates' start kept a restarted pool down

**IDs:** first-pass core 7. **Found by:** a model testing the core.

**How it showed.** With one clock 8 days behind, no node served, and the advice was to renew the certificates.

**Cause.** Certificates started 7 days before their creation.

**Fix.** New certificates start at the Unix epoch. For an older one, the node names its clock. An existing pool keeps its authorities' start, so there the clock must still be set.

**Test.** `tests/node/cluster/test_start_state.py::test_a_clock_that_was_reset_invalidates_no_new_certificate`

**Cost.** None.
