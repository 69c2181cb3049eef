# A hung blob volume did not count as a storage failure

**IDs:** one of core-c 3 to 6. **Found by:** a model testing the core. Its report is lost, so the symptom was derived from the code, and not rerun on a real volume.

**How it showed.** A file operation that never returns raises no error. Its node reported no failure, so the round's time ran although a majority could store nothing. Peers named such a node as slow only while they had pieces to write.

**Cause.** An API worker reported a storage failure only for a request that raised.

**Fix.** An API worker reports a failure while one operation of its blob store's threads has run for 5 s, even if the caller was cancelled. Its node then names itself as slow.
The duration is a count of report intervals, so a pause of the process is no hang. No operation waits for a site or holds a lock while it does, so a site cannot cause the report.

**Test.** `tests/node/test_hung_volume.py`.

**Cost.** A saturated disk on which one operation takes 5 s counts as hung. That moves work from its node for 30 s if the others are a majority, and otherwise stops the round's time, for at most 15 minutes. It stops no process.
Only API workers report, so a hang shows once one of them uses the volume.
