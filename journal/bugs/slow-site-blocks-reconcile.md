# A site with a slow uplink never reported to a restored pool

**Found by:** a model testing the fixes to backup and restore.

**How it showed.** `pool reconcile` named a running site as missing for ever, and advised revoking it, which gives up its weights.

**Cause.** A site reports after it has supplied its weights, and each attempt starts at the first byte. Three limits ended every attempt:

- The timeout that [keeps a site from blocking the uploads](restore-uploads.md) required 100 kB/s of every body, even if no other upload waited.
- A site abandons a request after 20 s without progress, and sees none while a large send buffer drains.
- A revoked site ends its session within 60 s of each refusal, and that cancelled the upload.

**Fix.** Only the second of two concurrent large uploads has that timeout. The node sends interim replies. A refused session waits for a report in progress.
Rejected: a timeout only while another upload waits, under which three slow sites would cancel each other's uploads for ever.

**Test.** `tests/node/test_restore_uploads.py`, `tests/site/test_revoked_site_report.py`.

**Cost.** A site can hold one of the two permits for as long as it sends 2 kB/s. A revoked site of release 0.3.0 must still send its weights within 60 s, or upgrade.
