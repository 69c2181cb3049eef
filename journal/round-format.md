# One owner for each format

In 0.2.0 four things selected a format: the configuration's `version`, which fields of the audit policy were unset, the model's
`architecture`, and the recipe's `delta_encoding`. Nothing tied them together, so a node stored a version 1 audit policy in a version 2 pool,
and the sites crashed after their receipts. A third version would have added a branch at each of those switches.

| Option | Outcome |
|---|---|
| A `RoundFormat` class with a subclass for each version | Not built. The audit, the combining rules, the records and the time budget change independently, and would have shared one file. |
| A `RoundFormat` inside `aggregation`, which the round's context looks up | Not built. It needs no change of any caller, but the frozen package would sit inside a live one. |
| A whole copy of the packages for each version | Not built. Version 3 shares the model, the kernels and most of the audit with version 2, and each fix would be made twice. |
| **A frozen dataclass of parts, in a package above them** | Chosen. Each package defines its part for each version, and `formats` only composes them. The round's context gets its parts as arguments. |

## A mixed configuration

msgspec decodes no union of untagged structs, and a tag would change the stored bytes. So `PoolConfig` converts its `audit` table to the type
that its `version` names. Every other added setting has the default UNSET. The first check listed the settings that each version forbids,
which a later field would silently escape. Now versions 1 and 2 list those that they know, and refuse every other added field.

## What version 1 still shares

Its verifier has its own trace layout and delta claim, because version 3 changes both, and a refusal's message is part of a verdict.
It shares hashing, Merkle trees, the gate builder and the answers' framing, which an import-linter contract lists. It also shares the model
and, with version 2, the gates: the conversion trains with the live kernels.

Deleting the prover also deleted the tests that forged version 1 traces. In their place, 160 corruptions of the stored transcript must give
the messages that 0.2.0 gives for them: 79 format, 40 delta, 24 circuit, 15 Merkle, 1 range and 1 header refusal. No corruption reaches
the product checks, because the Merkle proof fails first. Only the honest transcript covers those.

## The open round of a version 1 pool

A site that upgrades during its audit can no longer answer. Changing version 1's standings would break the replay of old rounds, and aborting
the round would discard deltas that old sites can still prove. So the nodes record such a timeout as `round_timeout`, which no version counts
as an offense. A forger gains one free abandonment, once in the pool's life.
