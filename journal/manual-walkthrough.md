# A walkthrough with the manual alone

A model that had not read the source followed the README and the manual once, before the fixes below. It ran five `node run` processes in three regions on loopback
ports, without systemd, and three sites on the LeRobot sample. It lost a node with its disk, restarted all nodes with two sites stopped, used `--trust-disk`, restored a backup,
rotated the keys, and removed two nodes. Each procedure worked, and so did the README's "Run a pool" from a git URL. The runbooks for full disks, a lost archive and damaged data were tried later, on three nodes and after reading the source. Those for wrong results, a single node's damaged records and a site without a known node were not.

| Where it went wrong | Fix |
|---|---|
| Four of five nodes waited for the fifth. `pool status`, the runbooks' first step, said five times that it could not connect, as if all were down. | Equal causes share one entry, and the error and the runbooks point to `etcd_guard`. Answering on the API port while waiting would be better, but the supervisor has no API listener after the founding. |
| A waiting pool announced its next opening, and so did one with full disks. | Neither does, the latter once the opening is overdue. |
| The runbook for full disks required a failure margin of 1, but full disks make it 0. | It requires that all nodes run. |
| `reconcile` named no site for 30 s, and the manual did not give its timeout. | It names them at once. |
| `no certified key` came without a remedy, and was green. | A notice has the command, in orange. Red was wrong: every new node passes through that state, as the growth test showed in one of two runs. |
| "Müller, Süd, Nordlager Bremen" read as three sites. | A name with a comma is quoted. |
| Regions `eu, eu, us, us, asia` and `remove-node` left a pool that survives no region's loss. | The manual and `deploy/pool.toml` give the order that avoids it. |
| `episodes = "28,29"`, as on the command line, got "Expected `array`". | The message has the list to write. |
| The dashboard showed no region. | It does. |
| The manual's operations page never named `coframe node run`. | It does. |
