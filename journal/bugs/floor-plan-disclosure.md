# Deltas and revisions disclose floor plans (open for deltas and turnover)

- **IDs:** model 2, 8 and 33. Found by models that attacked the pool's privacy.
- **How it shows:** a regression on simulated warehouses maps a delta to its site's shelves. Any member can apply it to the difference between
  revisions with and without an absent site. [The privacy page](../../docs/privacy.md) has the figures.
- **Cause:** what a site's frames have in common is what its delta learns, and an update is a linear function of the deltas.
- **Fixes that failed:** the weighting rules of [blind-separation.md](../blind-separation.md), and [noise on the update](../combining-attempts.md#noise-on-the-update).
- **The variation of the shares is removed** in format version 5, by [steady shares](../steady-shares.md). The round's record names the earlier deltas by hash.
- **The background in the weights is removed** by [centering](../centering.md), which now treats [each scene and its exposure](../scene-components.md) separately.
- **Tests:** `tests/known_issues/test_privacy.py`; that for a delta is expected to fail. In version 4, with a tiny model, the AUC for a site's own shelves exceeds that for other sites' by 0.53 from its
  delta, and by 0.35 from the revisions around one absence (0.35 to 0.36 over three round seeds).

Of model 33, a sample that mostly repeats one frame is a case of the disclosure by a delta. The other channels are no bug, by reading: counts, medians, closing times,
the outer rate and one bit of a report's size are values of the whole round. They carry no name and nothing of a site's logs.
