# Each site's request for the checkpoint built and hashed all of it

**IDs:** cluster 24. **Found by:** a model that read the journal and the code.

**How it showed.** By reading only; the load was not measured.

**Cause.** The key of the cache was the tag of a freshly built checkpoint.

**Fix.** The key is the round's position, the settings' generation and a count of the members' changes. The builder also reads the round again, so that it cannot misdate the settings.

**Test.** `tests/node/test_checkpoint_routes.py`.

**Cost.** None.
