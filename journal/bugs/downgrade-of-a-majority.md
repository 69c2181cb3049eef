# After a return of a majority to 0.3.0, the nodes asked for a backup

- **ID:** core-g 6. **Found by** a model testing the core.
- **How it showed:** two of three nodes were upgraded, and then all started with 0.3.0. They waited with `1 nodes have a log, but 2 are needed; restore a backup`.
- **Cause:** 0.3.0 refuses the `checksum` and `previous_rank` of `epoch.json`.
- **Decision:** no change of the code. No downgrade is promised, nothing is lost, and both fields protect against damage. The manual states what works.
- **Measured once, on real processes:** from that state, the pool recovered with 0.4.0 on the two nodes. They then returned to 0.3.0 one at a time, all nodes restarted, and a round was published.
