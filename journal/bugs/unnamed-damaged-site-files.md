# A site neither recovered from some damaged files nor named them (open in part)

**Found by:** a model that extended the sweep over a site's directory.

The earlier sweep flipped bits in, and truncated, each nonempty file of a site that was killed during its audit. It deleted no file outside the round's directory, damaged none between rounds, ran no later round, and did not require that `credentials.json` is named.

| Damage | How it showed | Fix |
|---|---|---|
| `state.json` is deleted during a round | The site took itself for new, signed a second commitment and missed its audit | It uses the round's copy, as for a damaged file |
| `.coframe-limits.json` is deleted | The default limits applied without a message | The log names the file |
| The name in `credentials.json` changes | The site took part in no further round | It restores the name that the pool has for its key |
| The pool's key in it changes | The site stopped, but advised deleting the intact `state.json` | It names `credentials.json` and the right key |
| The private key, the CA or every address in it changes | The site retried, and its log did not name the file | The log names it. The site still retries, since a revocation or an outage looks the same. |

**Result.** The new sweep flips bits in, empties and deletes each file in turn, between rounds and during an audit, and runs the daemon through the next round. No case has a false answer, a second commitment or evidence.
The pending audit is missed only for `credentials.json`, and the site names the file.
That is [an `audit_timeout`](unrestorable-files-time-out-audit.md). The sweep runs on mock nodes.

**Later fixes.** The sweep also showed that [a damaged limit was obeyed](damaged-limit-is-obeyed.md), and that [unreadable settings cost the audit](unreadable-settings-time-out-audit.md).

**Test.** `tests/site/test_directory_sweep.py`.

**Cost.** To discard a pending round, the operator must delete its directory as well as `state.json`.
