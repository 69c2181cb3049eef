# A grown pool from 0.1.0 exported a bundle that failed its replay

**Found by:** a model testing the operator's tools (`operator 10` of 0.5.0).

**How it showed.** The replay said that a file belongs to no round of the manifest.

**Cause.** The export added the assets of the genesis for every conversion, but a widening does not read them.

**Fix.** It adds them on the condition on which the replay reads them.

**Test.** `tests/administration/test_bundle_contents.py`

**Cost.** None.
