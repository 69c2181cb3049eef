# Leftovers of an upgrade: no bugs

**IDs:** cluster 30, model 31. **Found by:** a model that read the journal and the code.

- **A site of 0.1.0 retries a forbidden report.** An earlier check saw this; it was not run again. The loop is in the released client, and only the report would end it, which shows every site's
  verdict. The site has its own verdict by then, and could join no further round, because no node opens a round of format version 1. Upgrading the site ends it.
- **`pool upgrade` takes a chosen quorum of 3 for the default.** The stored configuration does not say which it was. The manual states the rule, the command prints the new quorum,
  and a higher quorum publishes nothing wrong. `pool configure --set rounds.quorum=3` undoes it.
- **A forger has one free abandoned audit in the open round of a version 1 pool.** By reading. The abandoned delta is refused. A suspension would change that round's standings, which must replay under the rules of version 1.
