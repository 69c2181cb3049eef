# `EIO` from an unreachable archive directory counted as a loss

- **Found by** a model testing the core, by reading; another reproduced it on three nodes. A preloaded library stood for a soft NFS mount: reads and `statvfs` gave `EIO`, and `stat` worked. No real NFS mount was used.
- **How it showed:** reads of evicted blobs gave 404, `pool status` counted 12 lost blobs, and `pool backup` exited 0 without them, with a warning. Reads and the status recovered after the fault.
- **Cause:** every `EIO` of a read counted as a bad sector.
- **Fix:** an object counts as damaged only if two reads fail, and `statvfs`, which NFS does not cache, succeeds after each. If that fails, the archive is unavailable.
- **Test:** `tests/storage/blobs/test_interrupted_archiving.py`.
- **Cost:** a damaged object is read twice. A server that answers `statvfs` but fails both reads still gives a loss, until a later check reads the object.
