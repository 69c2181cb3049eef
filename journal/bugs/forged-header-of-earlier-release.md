# One site with a stolen disk of 0.4.0 could forge the pool's next revision

**ID:** `known 5` of 0.5.0, which called it inherent.

**Found by:** the developers; a model that read the journal listed it again.

**How it showed.** By reading: between the upgrade and the next revision, the pool adopted any signed child of its head.

**Cause.** Every disk of those releases has the signing key, and one sender sufficed.

**Fix.** The pool stops, and names the sender. It continues with that head once W organizations have sent it, and at least two if it has two, or once the root key signs a discontinuity. Revoking the sender discards it. After the first appointment the pool asks for no such header.

**Test.** `tests/release/test_stored_backups.py::test_upgrade_waits_for_each_site_and_takes_no_revision_from_only_one`

**Cost.** A genuine revision that too few sites hold needs the root key, and each such recovery one command of an administrator.
