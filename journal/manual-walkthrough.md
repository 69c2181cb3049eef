# A walkthrough with the manual alone

A model that had not read the source followed the README and the manual once, before the fixes below. It ran five `node run` processes in three regions on loopback
ports, without systemd, and three sites on the LeRobot sample. It lost a node with its disk, restarted all nodes with two sites stopped, used `--trust-disk`, restored a backup,
rotated the keys, and removed two nodes. Each procedure worked, and so did the README's "Run a pool" from a git URL. It did not try the runbooks for full disks, the archive, damaged data or wrong results.

| Where it went wrong | Fix |
|---|---|
| Four of five nodes waited for the fifth. `pool status`, the runbooks' first step, said five times that it could not connect, as if all were down. | Equal causes share one entry, and the error and the runbooks point to `etcd_guard`. Answering on the API port while waiting would be better, but the supervisor has no API listener after the founding. |
| A waiting pool announced its next opening. | It announces none. |
| `reconcile` named no site for 30 s, and the manual did not give its timeout. | It names them at once. |
| `no certified key` came without a remedy, and was green. | A notice has the command. |
| "Müller, Süd, Nordlager Bremen" read as three sites. | A name with a comma is quoted. |
| Regions `eu, eu, us, us, asia` and `remove-node` left a pool that survives no region's loss. | The manual and `deploy/pool.toml` give the order that avoids it. |
| `episodes = "28,29"`, as on the command line, got "Expected `array`". | The message has the list to write. |
| The dashboard showed no region. | It does. |
| The manual's operations page never named `coframe node run`. | It does. |
