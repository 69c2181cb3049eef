# The default quorum

The default was 3 at any size. During an outage of most sites, a pool of 400 could publish the mean of three deltas. Two of their owners can then read the third,
and two colluding sites decide every median. This entry has arguments and no measurements.

| Option | Outcome |
|---|---|
| Derive it from `--sites` at `pool init` | Rejected. The option is rarely given, a pool grows, and no round would open while the first sites join. |
| `pool enroll` raises the setting | Rejected. Sites join later than they are invited, and a chosen value could not be told from a derived one. |
| A share of the recent participants | Rejected. It follows an outage downward. |
| Two thirds of the roster | Rejected. The pool must publish with 30% stragglers, and some deltas are refused as well. |
| **Half of the roster, rounded down, and at least 3** | Chosen. Up to seven sites it is the old default. |

A group needs more than a quarter of the roster to be the majority of a round, and then only if a third of the honest sites are absent. Suspended and revoked sites are not on
the roster. The cost: a pool in which more than half of the joined sites are idle skips its rounds, and `pool explain` names them.

The signed record already had a `quorum`, so only its derivation changed. An auditor's replay recomputes it from the roster. A site has no roster, and checks the fixed minimum.
A stored quorum of 3 does not say whether it was chosen, so `pool upgrade` takes it for the default, and prints the result.
