# A joint that the pool does not use dropped a bag's earlier frames

**Found by:** a model testing the clients.

**How it showed.** A gripper started to publish in the 11th file of a split bag. The training transitions fell from 2,998 to 198, and every round ended with `disclosure_limit`.

**Cause.** The index dropped each frame at which any column had no value in force, before the pool's columns were known.

**Fix.** The index records the columns that lack a value for longer than `maximum_gap_ms`. If the pool does not use one, the site indexes that bag again without requiring it. The case now has 3,296 transitions.
The regained frames are separate episodes, numbered last, and content keys omit columns that have not started. Removing the column or joining the episodes was rejected, because both change the keys under which 0.3.0 stored the sides.

**Tests.** `tests/logs/test_optional_columns.py`.

**Cost.** Such a bag is indexed twice, and no step crosses the start or the expiry of the unused column. A read after its expiry searches back to its last message. `data inspect` does not know the pool, and still counts those frames as dropped.
