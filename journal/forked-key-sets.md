# Restoring with an outdated root key file

**Problem.** Restored nodes have new keys, so the root must sign a key set before any site talks to them. It continues the newest chain that it has. If the file and the backup both precede a key change,
the sites hold another key set with that number, and only theirs has the data key of their logs ([the bug](bugs/restore-forks-key-set.md)). The manual asks for an offline copy, so this is ordinary use.

What happened depended on the site's key set number S and the restored number N:

| Case | In 0.5.0 |
|---|---|
| S > N | The site sends its chain, and the root continues it. This worked. |
| S = N | Each side ignores the other. The pool waits for sites that are running. |
| S < N, forked | The site replaces the last copy of its data key. `reconcile` can sign twice if the nodes start apart, and a trial restore raises N too. |

**Options.** All but the last were judged by reading, not built.

| Option | Why not |
|---|---|
| Certify only after R sites have sent their chain | The witness set is in the log, which uncertified nodes cannot read. The backup's sites may all have left, so the wait could never end, and its override would be `--abandon-sites`. |
| Derive data keys from the root key and the version | Existing key sets have random ones, and the nodes still need the sites' chain to verify log heads. A trial's nodes would know production's later keys. |
| Take the number from the clock | It turns S = N into S < N, the case that loses data. |
| Choose one branch | Two aborted restores leave two rivals, and the root would alternate between them. |
| **Collect from each site, and merge** | Chosen. It needs no quorum, so it adds no wait. |

**How a site of 0.5.0 is asked.** A client sends its chain whenever a signature names a lower `trust_version`, and that field is unsigned. So a node answers with (0, 1) until the site has sent it.
(0, 0) was the first idea, but a site that has lost `trust.json` also has (0, 0), and would neither send nor fetch.

**How the root tells a fork from an ancestor.** Key sets have no parent hash, and sites of 0.5.0 could not verify one. Each key set adds a random data key and keeps the earlier ones, so the newest data key identifies it.
The merge keeps both branches' data keys, and a node tries each key of a version. So every chain is merged once, in any order.

**Cost.** About 150 lines, two optional fields in the sealed secrets, and one upload of the chain for each site and API worker after a restore.

**What remains.** The root can merge only key sets of its newest root. If the lost rotation replaced the root, `reconcile` names the missing key. If it replaced the API authority, and neither the backup nor `admin/` has that key set, the sites refuse the TLS handshake and count as missing.
