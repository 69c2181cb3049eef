# Where an upgrade goes in the chain

`pool upgrade` continues the chain with weights of another size. Only the chosen option was built.

| Option | Outcome |
|---|---|
| The command uploads converted weights | The open round moves the head, so the command would pause the pool and wait up to a whole interval. Replay would take the weights on trust. |
| The nodes write a revision outside any round | Every site, replay and the history checker rely on exactly one round for each revision. A revert to an older revision would need a second mechanism. |
| **A round converts its base weights when they have the old model** | Chosen. The command only changes the configuration. A skipped first round, a revert and a restore need no further code, and replay recomputes the conversion. |

The price is that the conversion must be exact integer arithmetic, and that it runs again for each round until one publishes.

Working through restores found one more case. A backup from before the upgrade holds the old configuration, while the sites supply new weights.
`pool reconcile` now stops until the upgrade is repeated.
