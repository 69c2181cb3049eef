# The sample of `site disclosure` ignored a pending revert

**Found by:** a model, as a lead. Another reproduced it on a live pool.

**How it showed.** Between rounds and after `pool revert 0`, `site disclosure --output-directory` trained from revision 1, although the next round starts from revision 0. The sample has the right settings, and nothing is sent.

**Cause.** The sample started from the head. No endpoint told a site the next round's base, which also differs from the head after a regression.

**Fix.** `GET /v1/next-round` names the base revision of a revert.

**Test.** `tests/administration/test_disclosure_sample.py`.

**Cost.** One optional field. With a node of 0.3.0, the sample still starts from the head.
