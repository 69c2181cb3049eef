# `pool export` did not fsync its blobs

**Found by:** a model testing the operator's tools, by reading; another reproduced it by recording the command's fsyncs. No power loss was simulated.

**How it showed.** The command exited with 0 after it had fsynced the manifest, but not the blobs. A power loss could leave a bundle that `replay` refuses. A repeated export does not accept such a bundle: it refuses a directory that has a manifest, and otherwise checks each blob's hash.

**Cause.** Downloads and hard links are not fsynced. A backup writes its blobs atomically, and was not affected.

**Fix.** Every blob and its directory is fsynced before the manifest is written, also a blob of an interrupted export.

**Test.** `tests/administration/test_replay.py::test_export_fsyncs_its_blobs_before_the_manifest_exists`

**Cost.** One fsync for each blob and round, 16 at a time. The time was not measured.
