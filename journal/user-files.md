# Never deleting a user's file

## The problem

After `site join -d .`, `site run` deleted every `round-N/` and overwrote `weights.bin`. Reading every write and delete in the
commands found more of the kind:

| Command | Loss |
|---|---|
| `site run` | Also `roster.json`, `history.json`, every `.*.tmp`, and any file at `export_path`. It appended to `revisions.jsonl`. |
| `pool export` | Files named by 64 hexadecimal digits under `blobs/`, which is also the layout of an OCI image |
| `demo` | Whatever was added under `logs/`, `pool/` or `bundle/` after an earlier demo |
| `model export`, `pool token`, `--csv`, `site disclosure` | Any file at the output path |

## The site directory

| Option | Outcome |
|---|---|
| Refuse to join in a directory that is not empty | Does nothing for existing sites, or for files that are added later. |
| A marker in each `round-N/` | A user's `round-7/` would then cost the site round 7. |
| **One subdirectory that belongs to Coframe** | Chosen. Old files move there only if their content identifies them: a canonical encoding, or a hash that the state names. |

`state.json` stayed. A corrupt one and a user's cannot be told apart, and ignoring a corrupt one could sign a second commitment for a
round. Decoding alone was not enough of a test: `{}` is a valid state and a valid history.

## Output files

Refusing every existing path would break a scheduled export, and a `--force` option would be set in the same scripts. So a command
replaces a file only if it holds that output's signature: the export's format name, the token's prefix, or the same CSV header.
