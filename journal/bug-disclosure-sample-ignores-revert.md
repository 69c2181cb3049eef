# The sample of `site disclosure` ignores a pending revert (open)

**Found by:** a model, as a lead. Another reproduced it on a live pool.

**How it shows.** Between rounds and after `pool revert 0`, `site disclosure --output-directory` trains from revision 1, although the next round starts from revision 0. The sample has the right settings, and nothing is sent.

**Cause.** The sample starts from the head. No endpoint tells a site the next round's base, which also differs from the head after a regression.

**Fix.** None on the site alone. `GET /v1/next-round` must name the base revision.

**Test.** `tests/administration/test_disclosure_sample.py`, a strict expected failure.
