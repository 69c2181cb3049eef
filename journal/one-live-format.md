# One live format, and no code for old programs

## Problem

0.4.0 trained three formats and talked to the nodes and sites of three earlier releases. That was only about 1,000 lines, but 12 of its 53 known issues concerned old releases, and every change
to recovery or keys had to work beside them. The old nodes' disks all hold the pool's key, so each site must confirm a new root anyway.

## A round that is open at the upgrade

| Option | Assessment |
|---|---|
| Finish it under its own rules, as 0.4.0 did | Nodes keep a live path for each old format, and sites an old prover. Each later change to the reduction must then serve five formats. |
| Let it time out | Each pending site spends a `round_timeout` of its allowance, and the pool waits a whole deadline. |
| **Abort it** | The existing abort gives each receipt a verdict and no penalty, and reads no payload. It loses one round. |

The stored fixtures' third revision is now reached by the real old release, and replayed by this one.

## Cluster version

0.4.0 found out what its peers support from a 404, a null body, a missing header and a key of the checksums' rollout. One stored integer replaces these. Each node publishes what it supports,
and the minimum is stored. A release number would not do: it changes when no record does. The publication and the advance each compare the other's key, so a node that returns to an earlier
release either prevents the advance or is refused. Only version 1 exists, so no record depends on it yet.

## Hash domains

A message's class name was its hash domain, so a rename invalidated stored signatures. A default of the class name would have kept that trap. Instead `hash_message` takes only a `HashedMessage`,
so the type checker found the types that needed a domain.

## What went wrong

- Deleting the client's fallback for a missing endpoint failed most tests of the site's daemon, each by a timeout: the mock node lacked that endpoint, so they had all been testing the fallback.
- The script that moved `client/` also rewrote the imports inside programs that the tests run under old releases.

## Test tiers

`make test` ran all 5,400 tests, about 9,500 worker-seconds. Markers in each file would have been the usual way, but most slow tests are whole directories, so `tests/tiers.py` lists prefixes.
The limit of 8 workers was the reason for 25 minutes on 32 cores: with 22, 0.4.0's suite took 8 min 40 s. The slow tier uses one worker for two cores, because a pool's timeouts expire on starved cores.
