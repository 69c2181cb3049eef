# Command times

How long each command and public Python call takes on a small and a large input.

```sh
OPENBLAS_NUM_THREADS=1 python -m benchmarks.administration.command_times LOGS    # --sections and --sizes select a part.
```

Each command runs once as a new process. A cell is **wall seconds (CPU seconds)**, and the CPU time leaves out the nodes of a
running pool. `LOGS` was a LeRobot data set of six 640 x 480 AV1 episodes. The commands and the nodes shared four cores of
an AMD EPYC, whose other cores ran other jobs. Differences under a factor of two are noise.

`coframe --help` takes 0.14 to 0.25 s (0.11 to 0.16) in ten runs, and the help of a group or a command 0.12 to 0.29 s (0.09 to 0.17).
A query of a pool spends most of its time on imports, chiefly of aiohttp.

## Rounds and model size

One site takes part. The first two columns have three nodes and 100 local steps of `small`. The last two have one node and
one round of 20 steps.

| Command | 2 rounds | 200 rounds | `small` | `full` |
|---|---|---|---|---|
| `pool init` | 16.6 (24.3) | 16.3 (24.9) | 14.9 (17.9) | 28.0 (57.0) |
| Start of the nodes, until ready | 3.3 | 3.4 | 1.4 | 1.7 |
| `site join` | 1.4 (1.4) | 1.5 (1.4) | 1.0 (0.9) | 1.3 (1.2) |
| `site run`, for all rounds | 7.8 (6.7) | 139.9 (79.9) | 6.8 (6.8) | 14.8 (13.6) |
| `site status` | 0.5 (0.4) | 0.4 (0.4) | 0.5 (0.5) | 0.5 (0.5) |
| `site disclosure` | 1.3 (1.2) | 1.2 (1.2) | 1.1 (1.0) | 1.3 (1.3) |
| `site disclosure --output-directory` | 6.7 (6.6) | 7.9 (7.8) | 6.9 (6.9) | 11.9 (12.2) |
| `site evaluate` | 9.2 (9.1) | 10.2 (10.1) | 8.4 (8.3) | 15.8 (15.2) |
| `site rotate-key` | 0.9 (0.8) | 0.8 (0.8) | 0.7 (0.7) | 0.9 (0.9) |
| `pool status` | 0.9 (0.8) | 0.6 (0.5) | 1.0 (0.9) | 0.8 (0.8) |
| `pool explain` | 0.8 (0.7) | 0.7 (0.6) | 0.9 (0.8) | 0.9 (0.8) |
| `pool explain --recompute` | 1.3 (1.1) | 1.2 (1.1) | 1.4 (1.3) | 3.3 (3.5) |
| `pool revert` | 0.8 (0.8) | 0.8 (0.7) | 0.8 (0.8) | 0.8 (0.7) |
| `pool export` | 1.0 (0.8) | 9.7 (5.7) | 1.0 (0.9) | 1.8 (1.5) |
| `replay bundle` | 1.1 (1.1) | 14.1 (14.7) | 1.4 (1.4) | 4.2 (4.9) |
| `replay --credentials` | 1.6 (1.3) | 38.8 (25.8) | 1.4 (1.3) | 5.7 (6.3) |
| `model export` | 1.1 (1.1) | 1.3 (1.2) | 1.1 (1.1) | 2.3 (2.1) |
| `pool backup` | 1.6 (1.5) | 18.9 (12.4) | 1.1 (1.0) | 2.9 (3.0) |
| `pool backup`, repeated | 1.3 (1.3) | 1.3 (1.2) | 1.1 (1.1) | 0.9 (0.8) |
| `pool restore` | 1.4 (1.5) | 12.4 (17.1) | 0.9 (0.9) | 1.7 (1.9) |
| Start of the restored nodes | 3.3 | 3.4 | 1.4 | 1.9 |
| `pool reconcile` | 1.0 (0.8) | 0.9 (0.7) | 0.7 (0.6) | 0.9 (0.9) |

The backup of 200 rounds holds 1 GB. Replay is parallel within a round, so with one
site it uses one core. A site's `run`, `evaluate` and sample disclosure first spend several seconds decoding video.
Peak RSS is 2 GB for `pool init` with `full`, and at most 0.6 GB for every other command in this table.
With 500 local steps and synthetic episodes, as in `deploy/pool.toml`, `pool init` takes 153 s (688) on 32 busy cores.

## Members

| Command | 5 members | 5,000 members |
|---|---|---|
| `pool enroll --roster` | 0.7 (0.6) | 3.3 (2.1) |
| The same, repeated | 0.9 (0.8) | 1.0 (0.7) |
| `pool enroll NAME` | 0.8 (0.6) | 0.9 (0.6) |
| `pool members` | 0.8 (0.7) | 0.9 (0.8) |
| `pool revoke` | 0.9 (0.7) | 0.9 (0.6) |
| `pool reinstate` | 1.1 (0.8) | 0.9 (0.6) |
| `pool status` | 0.9 (0.8) | 0.8 (0.6) |
| `pool token` | 0.7 (0.6) | 0.6 (0.6) |
| `pool rotate-key` | 0.6 (0.5) | 0.7 (0.6) |
| `pool configure --set` | 1.1 (0.7) | 0.6 (0.5) |
| `pool pause` | 0.8 (0.8) | 0.6 (0.5) |
| `pool resume` | 0.8 (0.8) | 0.7 (0.7) |
| `pool backup` | 0.9 (0.9) | 1.6 (1.4) |
| `pool restore` | 1.1 (1.1) | 1.6 (1.6) |
| `pool replace-node` | 0.6 (0.6) | 1.0 (0.9) |
| `pool rotate-certificates` | 0.8 (0.7) | 0.9 (0.9) |

## Logs

`data inspect` on generated episodes of 50 frames of 64 x 32 pixels. The first two columns use the default check.

| Format | 10 episodes | 1,000 episodes | With `--check none` | With `--check all` |
|---|---|---|---|---|
| LeRobot v2.1 | 1.2 (1.2) | 10.8 (10.7) | 0.8 (0.7) | 9.8 (9.7) |
| LeRobot v3.0 | 1.1 (1.1) | 29.1 (29.0) | 1.1 (1.1) | 20.0 (20.0) |
| robomimic | 0.7 (0.7) | 3.0 (3.0) | 1.2 (1.1) | 5.5 (5.4) |
| ALOHA | 0.8 (0.8) | 4.0 (4.0) | 1.4 (1.4) | 7.9 (7.9) |
| MCAP | 0.8 (0.8) | 4.7 (4.7) | 1.3 (1.3) | 8.6 (8.6) |

## Simulation

These ran on all 32 cores, at a load average of 30 to 80.

| Command | 4 sites | 200 sites |
|---|---|---|
| `simulate`, 2 rounds | 23.4 (23.7) | 125.4 (456.6) |
| `simulate --check-only` | 7.7 (2.2) | 2.7 (2.1) |
| `replay` | 4.8 (2.4) | 15.1 (48.6) |

`demo` takes 64.3 (127.6), and with `--nodes 3` 49.7 (123.7).

## Python API

Wall milliseconds (CPU milliseconds), with one BLAS thread.

| Call | `small` | `full` |
|---|---|---|
| `WorldModel.load` | 2.0 (2.0) | 72.0 (71.8) |
| `encode_frames`, 1 frame of 640 x 480 | 2.4 (2.4) | 7.0 (7.0) |
| `encode_frames`, 500 frames | 889.5 (889.4) | 1,291.2 (1,290.6) |
| `predict_step`, 1 latent | 0.5 (0.5) | 6.4 (6.4) |
| `predict_step`, 500 latents | 2.9 (3.0) | 151.4 (150.9) |
| `predict_rollout`, 1 plan of 20 steps | 1.3 (1.3) | 150.6 (150.6) |
| `predict_rollout`, 500 plans | 17.8 (17.8) | 2,840.3 (2,837.8) |
