# The site's default limits

Three leaks remained under default settings.

## The minimum of transitions

The [paired test](privacy-measurements.md#frames) found 548 training matches against 506 unused ones at 32,000 transitions, with a standard error
of 16, and 1,827 against 1,833 at 128,000. So the default is 128,000. Sizes between them were not measured. The excess correlation falls from 0.61 to 0.18
thousandths, and does not vanish: a round still trains on 32,000 transitions, and a reader of many rounds sees all of them.

| Which values make a trial | Outcome |
|---|---|
| All below the new default | Rejected. An operator with 100,000 transitions would also lose the limits on the steps, the network and the quorum. |
| Only 0 | Rejected. It would change the meaning of the values below 32,000, where a round reuses transitions and the excess grows fast. |
| **Below 32,000, as before** | Chosen. A value from there to the default relaxes only itself. |

The first round used to decode in the training thread, however long that took, and then trained for a round that had closed. With four times the
[decoding](log-caches.md#measurements), that would be usual. The daemon now waits for the background decoder or for the round's end, whichever is first. It records
a missed round as `late`, with its progress. It has committed nothing, so no audit can time out, and the features on disk survive a restart.

The rolling upgrade's test wrote episodes of 8 transitions. With 16,100 of them, one site needed 43 s at a load of about 100 only to hash them for the held-out split, so
they now have 64. With all three sites at the default, the test took 313 s; with one, and two at 32,000, it takes 217 s.

## The quorum

`site join` lowered `min_quorum` to the pool's quorum, and only warned. A revision of one delta is that delta, and of two, the other site subtracts its own.

| Floor outside a trial | Outcome |
|---|---|
| 10 | Rejected. A pool's [default quorum](default-quorum.md) is below 10 up to 19 sites, so default sites would decline default pools. |
| 4 | Rejected for the same reason, up to 7 sites. A mean of 4 deltas still gives a floor plan with an AUC of 0.92, against 0.85 for 10 and 0.74 for none. |
| **3** | Chosen. It is the smallest at which no single member can subtract the rest exactly. |

The site compares the signed record's quorum, which is the fewest deltas that the round can publish. It also compares it before it uploads a
commitment from before a restart. The quorum counts deltas and not weight: if the third delta is damped to 1/256, the second site reads nearly the whole first. Two sites
that collude read it exactly. `site join` therefore still warns below 10.

## Limits that an earlier release wrote

Releases 0.1.0 and 0.2.0 wrote the pool's values to `site.toml`, where they look like the operator's.

| Option | Outcome |
|---|---|
| Rewrite the file once | Rejected. It is the operator's, and may be read-only or under configuration management. |
| New keys that allow low values | Rejected. A limit that an operator did choose would stop applying. |
| Ignore any value that equals the pinned one | Rejected alone. Nobody could then choose the pool's own value. |
| **The same, only in a version 1 file with the header of `site join`** | Chosen. A new file has version 2, and shows low values only as comments. |

Release 0.1.0 pinned no copy, so its `min_local_steps` counts as written by `site join` even if it was edited. The message names `version = 2`.
A file of 0.2.0 whose header was removed counts as the operator's.
