# A site that had lost its log answered a recovery by repeating its join

**ID:** new; the fix of [a repeated join](repeated-join-forks-chain.md) had left it.

**Found by:** a model testing that fix.

**How it showed.** A site was invited before a snapshot, and then joined and published revision 1. The nodes returned to the snapshot, and the site's directory lost `.coframe-site-log.json`, as a copy with `cp -r site/*` does.
The site repeated its join, and the pool resumed without revision 1. With the file, it waited.

**Cause.** The daemon knows from `state.json` that it once had a log, and abstains. The join took a missing file for an empty log.

**Fix.** The join applies the daemon's rule.

**Test.** `tests/administration/test_repeated_join.py`

**Cost.** A pool without witnesses needs the root key to resume without such a site.
