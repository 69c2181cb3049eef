# A site's held-out episodes

A site needs episodes that no round has trained on, to measure a revision on its own cameras. New recordings arrive daily, and must not move an episode to the other side.

| Rule | Fault |
|---|---|
| Hold out an episode if its hash is in the lowest tenth of the range | Stable without a file, but a site with 18 episodes has none with a probability of 0.9¹⁸ = 15%. A site that grows past the size limit holds out episodes that it has trained on. |
| The tenth of the episodes with the lowest hashes | An exact count, but each new recording can displace an episode. |
| The newest episodes | Each is held out first and trained on later, so revisions are scored on different data. |
| **Store each episode's side, and fill the share from new episodes by lowest hash** | Chosen. It costs 24 bytes for each episode. Without the file, the same logs give the second rule's choice. |

The first id was a hash of the recording's path below `data` and the episode's name, so a renamed, copied or renumbered episode could change sides. Deleting an episode
from a data set renumbers all later ones. A side is now stored under three keys, which are tried in this order:

| Key | Purpose | CPU time for a real G1 episode |
|---|---|---|
| The id with the files' sizes and times | A restart opens no file. | 0.08 ms |
| The first frame and the first 16 actions | Survives renaming, copying and growth. Actions alone are equal in all episodes that start at rest. | 11 ms, once |
| The id | Survives a change of the camera or the columns together with a copy. | |

Copies that arrive together get one side. An episode that is both renamed and encoded again, or cut at its start, is new.

A site near `min_transition_count` holds out nothing, because it could otherwise not take part. The first version went down to the minimum exactly. That is too far: the
index counts transitions that later prove to be repeated or unreadable, and a side never changes. The margin is now a tenth.

A site that ran release 0.2.0 has already trained on the episodes that it first holds out, as one of the pool's sites.
