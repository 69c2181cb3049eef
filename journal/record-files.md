# One envelope for checksummed files

## The problem

Ten kinds of local files each had their own checksum scheme: a sidecar, two checksum fields, a test for one flipped bit, a binary record, checksums of some fields with a search for contradictions, a comparison of
modification times, two manifests, a safetensors metadata field and a digest prefix. Each had its own errors and its own idea of a missing, corrupt or newer file. Seven places took a file lock by hand, and two wrote TOML.

## The design

`read_record` and `write_record` use one JSON envelope with the payload, its version and a checksum of both.

- **JSON, not a binary header,** because operators and scripts read these files. Bytes become Base64.
- **The copy is written first.** It is then never older than the file, so falling back to it cannot restore a laxer limit.
- **A file is a legacy file only if it has neither envelope key.** Otherwise one flipped bit would hand an envelope to a lenient old decoder. A test flips every bit under a decoder that accepts anything.
- **A later version is not corruption,** so nothing replaces such a file.
- **`state.json` keeps its fields at the top level,** with the same checksum appended. The nested form was the only one at first, but the file is documented, and a script that reads `pending` would have failed.
  The payload's key also began as `payload`, and became `content`, which the checksummed files of 0.4.0 use.

## Lines

| File | Before | After |
|---|---|---|
| `site/state.py`, with `legacy_state.py` | 431 | 366 |
| `site/trace_checksums.py` | 227 | 189 |
| `site/settings_copy.py`, then `legacy_settings.py` | 112 | 78 |
| `site/site_frame.py` | 78 | 73 |
| `node/settings.py`, with `node_set_hashes.py` | 231 | 223 |
| `node/etcd/log_store.py` | 270 | 277 |
| `storage/metadata/revision_file.py` | 78 | 73 |
| `storage/record_file.py`, and the lock function | 0 | 164 |
| Total | 1,427 | 1,443 |

"Before" is the state just before each conversion. `node/ownership.py` fell from 231 lines to 50 with the new start-up, which also removed its inference, and is not counted. The manifest's own code is in [site-manifest.md](site-manifest.md).

The estimate had been a saving of 250 lines. There was none: the old forms must still be verified once, and three modules of 166 lines do little else. The gain is that every byte of `state.json` and of the scores is now covered, and that a new file needs one call.

## What was not converted

- **The entries of `datasets/disk_cache.py`.** They are rows of a database, and their digest also binds the key and the files' version. As a record, a clip of G1 features takes 65,978 bytes in place of 49,409, so the cache would hold a quarter less.
- **The segment digests and the parity of a trace.** They cover files that the prover maps. Only their list is a record. The parity stays: without it, one bad block costs an honest site an audit.
- **`nodes.hashes` as a restore's mark.** A restored `nodes.json` could overwrite a surviving machine's, but a second installation of that directory would then also overwrite a later node set. The mark is deleted at the first start.
- **The action rotation's `checksum`,** which now serves to bind the map to the log options.
