# Mixed releases

The upgrade to 0.2.0 kept all data, but `pool upgrade` shut out half of the sites without a word, a new site retried a missing endpoint for
ever, and one unknown reason code blocked an old site. 0.2.0 refuses every unknown field, so 0.3.0 can add none to anything that 0.2.0 reads.

## Reporting a release

| Option | Outcome |
|---|---|
| A field in `Member`, the commitment or the heartbeat | An old node or command could not decode the record. |
| In each API worker's memory | Lost in the rolling restart, which is when it is needed. |
| **An HTTP header, stored under a key of its own** | Chosen. 0.2.0 ignores both. The two releases without the header are told apart by the `version` in their request for a round, and old nodes by their control port's paths. |

Only a waiting request counts, because an operator may run `site status` from a new installation while the daemon is still the old one.
A worker reads the key at most every 120 s for each site, and writes only a change.

## Unknown fields under a signature

A message's hash is that of its canonical encoding, so a decoder that drops a field breaks the signature.

| Option | Outcome |
|---|---|
| Keep the raw bytes beside each signed message | Not built. Proofs hash messages that are not signed, and every stored state would change its format. |
| A catch-all field in every message | It would change the encoding, or need a custom encoder on the nodes' hot path. |
| **After a failed strict decode, a subclass with the unknown fields** | Chosen. It encodes to the received bytes, so hashing, signing and storing need no change. Replies without unknown fields cost nothing more. |

A plain subclass would break a site's check of its receipt, since structs of two types are never equal. So it equals its base type
on the known fields. Nodes stay strict, and so does a site's decoding of the configuration, where an unknown setting could disclose more.

## The test

`tests/release/test_rolling_upgrade.py` builds 0.2.0 from the git history. It restarts a follower first and the leader second, so each release
directs a reduction in which the other takes part. Its quorum is the number of sites, so one blocked site fails it.
On a loaded machine it takes about 3 minutes and 290 CPU-seconds. Halving the sites' steps saved only an eighth of that, so they stay at 200.

One further run, which is not in the suite, killed all three nodes during a round, three times, and restarted one, two and then three of
them with 0.3.0. Its sites were two of 0.3.0 and one of 0.2.0. `--force` then shut out the old site, which logged both releases and joined
the same round after its upgrade. All 9 rounds published, nobody was penalized, and the replay matched.
