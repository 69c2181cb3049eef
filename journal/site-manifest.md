# The operator declares a site's inputs and limits once

## The problem

Five known issues of 0.4.0 had one cause: at each start and scan, the site inferred again what only its operator knows.

| Inferred | Failure | Evidence |
|---|---|---|
| Camera and action key, from the paths of the used episodes | One start with absent logs moved a site to its wrist camera for good. Its delta was accepted, and `site status` had no notice. | A script on real processes; two strict expected failures |
| The unit, from the share of large episodes | Logs in degrees passed for radians if nine tenths of the episodes moved slowly. | One expected failure |
| Whether `site.toml` was edited or corrupted, from its modification time | A changed digit with a new time lowered a disclosure limit. | One |
| Whether equal actions mean a copy or another run of a script, from their count | Re-encoded copies got the other side of the held-out split. | Four |
| Whether a camera is frozen, from its thumbnails | A camera with a nearly still scene declined every round. | One |

In each case two situations give equal files, so no better rule exists. A declaration decides them.

## The design

`site join` resolves the inputs, refuses an ambiguity, and stores one record with a copy. `site apply` commits an edit.

**What the manifest holds.** The first plan was a struct of resolved values. Two things spoke against it before it was built. The canonical encoding sorts keys, but in
`action_scale` the last matching pattern applies, so a sorted table would have changed units silently. And the default limits are pinned at the first contact, which can come after the declaration.
The manifest therefore holds the declared keys as TOML, and one function resolves both it and `site.toml`.

**What a site does while the two differ.**

| Option | Verdict |
|---|---|
| Follow only the manifest | An operator who removes private episodes with `episodes`, or tightens a limit, and restarts as 0.4.0 told them to, would keep disclosing. |
| Refuse to start | A flipped bit would cost a pending audit, and a harmless stricter limit a command. |
| **The stricter value of each limit; no training while the inputs differ** | Chosen. Limits have an order, and inputs have none. |

One cost remains: corruption that makes a limit stricter can refuse a pending audit, which 0.4.0 answered if the modification time was unchanged.
A running daemon compares both versions before each round and restarts its agent, because `site apply` would otherwise report a limit that is not in force.

**How the keys are enforced.** Writing the resolved `action` into the options fails for mixed formats, where a bag has `/arm/commands` and a data set `action`. It also changes the index's cache key, so the
first `site run` would read every recording again. The manifest has action keys for each format family. A recording is indexed with its defaults first, and again only if those differ.
A bag that gains a second command topic, which 0.4.0 left out, is now read with the declared one.

**The file's name.** The manifest is `.coframe-inputs.json`, which held the layout. The migration is then one atomic replacement, and scripts that read the layout there keep working.

**The unit.** One episode that is too large makes the unit ambiguous, unless a scale covers every column. `'*=1'` is such a declaration. Refusing always would have restored an earlier bug, in which one episode stopped
a running site. Leaving out only the recording of the large episode fails for bags, of which each is one recording. So a site keeps the episodes that it has used, and takes no new one until the unit is declared.
Degrees that never exceed the range of radians remain undetectable. Requiring a unit from every site would end that, but it would also break the quick start.

**Held-out episodes.** Equal actions now mean the same side, without the exception for scripts. A site with 30 runs of one script held out 3 and now holds out none, until `held_out` names some. A second key of the actions in
float16 recognizes such copies; the three tolerant keys that were tried earlier had matched 0 of 6. Named episodes are an overlay on the stored sides, so a later split without a scan can use the names alone.

With that rule, two mechanisms were redundant: the grouping of provisional copies, and the key of a growing start. All 99 passing tests of the split still pass without them. **The rest of `held_out.py` was not deleted, as had been planned.**
It recognizes renamed, grown and rejoined episodes and the keys of 0.3.0, which a declaration does not replace.

**Also removed:** a generic camera key such as `/camera/image_raw` is no longer read as the one named camera of another format. That was a guess with a note.

## Figures

| | 0.4.0 | Now |
|---|---|---|
| First scan of 1,000 small HDF5 files, CPU-seconds, three alternating runs on a loaded machine | 9.4, 8.8, 9.5 | 9.4, 9.7, 10.7 |
| Restart, six runs | 0.76 to 1.02 | 0.77 to 0.99 |
| Files for the inputs and limits, besides `site.toml` | 4 | 1, and its copy |
| Lines of `settings`, `settings_copy`, `input_layout`, `site_logs` and `disclosure_policy`, and their successors | 968 | 1,228, of which 78 read old files |
| Lines of `matching`, `index`, `source` and `selection` | 1,252 | 1,359 |
| Lines of `held_out` and `episode_keys` | 556 | 542 |

The code grew, against the expectation. Comparing, showing, committing and reloading two versions is new.
On the six G1 episodes, `site join` takes 2.0 s, and `site apply` 1.6 s with changed inputs and 1.2 s without (one run each).

`tests/release/test_stored_sites.py` lets each of the four earlier releases store its settings, and 0.3.0 and 0.4.0 their held-out episodes. 0.4.0 stored no action key, so the migration takes that of the used episodes. If none is present, a
site with bags declines until they return or `site apply` chooses.
