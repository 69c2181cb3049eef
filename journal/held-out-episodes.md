# A site's held-out episodes

A site needs episodes that no round has trained on, to measure a revision on its own cameras. New recordings arrive daily, and must not move an episode to the other side.

| Rule | Fault |
|---|---|
| Hold out an episode if its hash is in the lowest tenth of the range | Stable without a file, but a site with 18 episodes has none with a probability of 0.9¹⁸ = 15%. A site that grows past the size limit holds out episodes that it has trained on. |
| The tenth of the episodes with the lowest hashes | An exact count, but each new recording can displace an episode. |
| The newest episodes | Each is held out first and trained on later, so revisions are scored on different data. |
| **Store each episode's side, and fill the share from new episodes by lowest hash** | Chosen. It costs 8 bytes for each episode. Without the file, the same logs give the second rule's choice. |

The id is a hash of the recording's path below `data` and the episode's name. An absolute path would change with the mount point. The file name alone would put
every `*/episode.hdf5` on one side. A copy of a held-out recording under another name is not recognized.

A site near `min_transition_count` holds out nothing, because it could otherwise not take part. The first version went down to the minimum exactly. That is too far: the
index counts transitions that later prove to be repeated or unreadable, and a side never changes. The margin is now a tenth.

A site that ran release 0.2.0 has already trained on the episodes that it first holds out, as one of the pool's sites.
