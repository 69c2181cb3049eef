# A reader that was reissued before the site's next delta needed no `site apply`

**ID:** `second clients 4` of 0.5.0. **Found by:** a model testing the clients.

**How it showed.** The operator listed `auditor` and applied that. The name was reissued to another party, which read the site's next delta.

**Cause.** A listed name was bound to whoever held it in the site's next round.

**Fix.** `site apply` binds each listed name that the site has seen. That alone would leave two windows: a site that has seen no readers, and a first list, which is stricter and so needs no `site apply`. An unbound name therefore stands for its first holder only.

**Test.** `tests/site/test_readers.py::test_name_that_is_reissued_before_the_first_round_needs_apply`

**Cost.** A site that newly lists a name with an earlier reissue or removal declines until one `site apply`.
