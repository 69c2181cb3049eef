# One slow disk kept a restarted pool down

**IDs:** first-pass core 1. **Found by:** a model testing the core.

**How it showed.** With 2 s for each fsync on one node of three, every founding failed.

**Cause.** A founding needs every founder. The slow one's timeout did not count as its own failure, so it was a founder again each time.

**Fix.** That timeout is a local failure, and the next founding leaves the node out. If it is needed all the same, it has 80 s instead of 20. A founder also waits only 10 s longer for a minority's evidence than for the majority's.

**Test.** `tests/node/cluster/test_slow_founder.py`

**Cost.** The first founding still fails, after 20 s.
