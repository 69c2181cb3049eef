# A clock before the certificates' start kept a restarted pool down

**IDs:** first-pass core 7. **Found by:** a model testing the core.

**How it showed.** With one clock 8 days behind, no node served, and the advice was to renew the certificates.

**Cause.** Certificates started 7 days before their creation.

**Fix.** New certificates start at the Unix epoch. For an older one, the node names its clock. In an existing pool, `pool rotate-certificates` issues the node authority again with that start and the same key, so nodes with old and new files trust each other.
Sites pin the API authority, which stays. That is no bug of the pool: only a site whose own clock is over a week before the pool's creation cannot connect, and its status names the clock.

**Test.** `tests/node/cluster/test_start_state.py::test_a_clock_that_was_reset_invalidates_no_new_certificate` and `test_a_renewal_makes_the_certificates_of_an_earlier_release_valid_for_a_reset_clock`

**Cost.** An existing pool needs one renewal.
