# A pinned export kept a site out of every round while the archive was unreachable

`third clients 3`. **Found by:** a model testing the clients.

**How it showed.** The site missed 8 of 8 rounds, and its status had no notice.

**Cause.** The daemon's client retries for ever, and the export precedes the next round. [The fix for lagging sites](lagging-site-cannot-catch-up.md) had covered only the head's weights.

**Fix.** The export's downloads end once they have failed for 5 s while the pool answers. That is a notice, and the site tries again after each round.

**Test.** `tests/site/test_export_selection.py::test_unavailable_pinned_revision_costs_no_round`

**Cost.** Meanwhile, each round's training can start some seconds late.
