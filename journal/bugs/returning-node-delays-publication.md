# A returning node delays a healthy region's publication (open)

**IDs:** partial-faults 4 and review 12 of 0.5.0. **Found by:** a model testing partial faults, and one reviewing the design.

**How it shows.** With 400 sites, a flapping region held the publication for 60 s, although the two others were healthy.

**Cause.** A plan's nodes come from the requester's view, and a region accepts any subset of itself. It then rewrites its one sum for each plan. An export also holds the sum's lock while it waits for a peer.

No fix has been tried.

**Tests.** Two expected failures in `tests/node/test_partial_faults.py`.
