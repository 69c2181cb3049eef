# Slow commands on inputs that nobody had tuned for

`benchmarks/administration/command_times.py` ran every command on a small and a large input; `command-times-0.1.0.md` has the figures.
The machine was busy, so each cell is wall seconds (CPU seconds). `dependency-review.md` has the two gaps in the log readers.

| Command | Cause | Change | Before | After |
|---|---|---|---|---|
| `coframe --help` | Importing Typer and Rich | Print the command table directly | 0.46 to 0.60 (0.45 to 0.60) | 0.11 to 0.16 (0.05 to 0.08) |
| `pool members`, 5,000 members | Rich lays out each cell. | Plain columns above 200 rows | 7.0 (4.8) | 2.3 (1.5) |
| `pool enroll`, 5,000 members | That table, and two serial fsyncs for each file | Also 16 writer threads | 33.4 (17.5) | 12.4 (12.9) |
| `pool restore`, 200 rounds | Serial fsyncs | 8 copy threads | 44 to 92 (18 to 25) | 25 to 30 (35 to 40) |

Only the restore was timed alternately, three times each. It trades CPU time for wall time, which is what counts in an outage.
The writer threads alone took 2,000 files from 8.5 s (3.7) to 3.3 s (4.6). Without fsync they take 0.3 s, but a lost
invitation would lock its member out.

Turning off only Rich's help formatting was not enough: `--help` still took 0.27 to 0.35 s.

## Start-up, second pass

Only `coframe --help` had been fixed. Every other command still paid about 0.6 s before its first line ran.

| Option | A program with one integer option, wall seconds (median of 10, load average 40) |
|---|---|
| Python alone | 0.04 |
| Typer 0.37 without Rich: `--help`, and a run | 0.26, and 0.58. It imports pydantic to convert a value. |
| Click 8.5: `--help`, and a run | 0.16, and 0.17 |
| Importing argparse, pathlib and typing | 0.11 |

The first guess, that deferring our own imports would be enough, was wrong: Typer alone used up the 0.3 s. It also reads each
handler's signature, so help had to import the handlers. argparse would gain 0.05 s more, but has no ranges, path checks,
environment variables or test runner. The commands are now declared with Click in `cli/syntax/`, and each names a handler that
is imported when it runs. That also removed nearly all function-level imports from `cli/`.

Old and new alternated on four cores at a load average of 22. A cell is the median wall seconds (range) of seven runs.

| Command | Change | Before | After |
|---|---|---|---|
| `--help` | Click replaces the table that was printed directly. Slower, but one code path. | 0.06 (0.04 to 0.08) | 0.14 (0.13 to 0.18) |
| `pool --help` | Click | 0.75 (0.64 to 0.89) | 0.14 (0.12 to 0.17) |
| `site run --help` | Click | 0.69 (0.44 to 0.83) | 0.15 (0.10 to 0.17) |
| `site status` | Click | 0.57 (0.49 to 0.69) | 0.40 (0.24 to 0.44) |
| `pool token` | Click | 1.12 (0.98 to 1.28) | 0.75 (0.70 to 0.86) |
| `pool status` | Also, its reply types moved to `protocol/`; they had imported the whole node. | 1.65 (1.21 to 1.86) | 1.01 (0.85 to 1.23) |
| `pool explain` | Also no NumPy, which one constant had imported | 1.43 (1.34 to 1.63) | 0.92 (0.74 to 0.99) |

Most of what is left in a pool query is the import of aiohttp, structlog and asyncio. A second HTTP client for queries would
duplicate the failover logic, so there is none.

| Command | Change | Before, three runs | After |
|---|---|---|---|
| Writing 5,000 invitations, alone | Write all files, then fsync them in 16 threads and the directory once | 5.9, 8.3, 8.1 | 1.7, 1.4, 1.2 |
| The same with serial fsyncs | Rejected | | 4.8, 8.2, 10.4 |
| `pool enroll`, 5,000 more members in each run | That change, and Click | 6.6, 6.2, 7.6 | 3.8, 4.7, 5.8 |

**Decoding LeRobot episodes in four threads was tried and reverted.** The first two inputs looked like a clear gain. The full
benchmark then showed a loss on small frames, probably because the threads spend their time passing the GIL. Real data sets have both sizes.

| `data inspect` | One thread, three runs | Four threads |
|---|---|---|
| Six real 640 x 480 episodes, `--check all` | 4.1, 5.0, 5.6 | 2.6, 2.9, 2.9 |
| 1,000 v3 episodes of 64 x 32 | 26.2, 27.1, 27.4 | 11.6, 11.8, 13.3 |
| 500 v3 episodes, `--check all` | 8.3, 8.3, 8.4 | 11.2, 11.2, 12.0 |
| 500 v2.1 episodes | 3.9, 5.0, 5.7 | 5.6, 6.7, 7.1 |
| 500 v2.1 episodes, `--check all` | 5.8, 6.0, 6.3 | 9.6, 9.9, 11.7 |

Export, backup and replay of a long chain handle one round at a time. That is slow only with very few sites, and was left.

## The commands of release 0.3.0

`python -m benchmarks.administration.command_times LOGS --sections encoder upgrade finetuning`, with 93 episodes of a Unitree G1. Each row is one run on
three cores of a busy AMD EPYC, which other jobs shared. The upgrades are from format version 2, on three nodes with one active site.

| Command | Input | Wall s | CPU s | Peak RSS, MiB |
|---|---|---|---|---|
| `pool upgrade --dry-run` | 5 invited sites, 1 round | 1.0 | 0.9 | 72 |
| | 5,000 invited sites, 96 rounds | 1.2 | 0.8 | 74 |
| `pool upgrade` | 5 invited sites, 1 round | 1.1 | 0.9 | 89 |
| | 5,000 invited sites, 96 rounds | 2.0 | 0.8 | 91 |
| `model encoder` | ResNet-18, already downloaded | 1.6 | 1.3 | 207 |
| | ResNet-50, already downloaded | 2.3 | 1.8 | 353 |
| `site finetune`, one thread | `small`, empty caches | 105 | 104 | 312 |
| | `small`, filled caches | 5.5 | 5.4 | 292 |
| | `full`, empty caches | 480 | 468 | 813 |
| | `full`, filled caches | 555 | 436 | 798 |

Decoding the video dominates the first `small` run, and training both `full` runs. No upgrade was timed with many active sites.

### Changes, restore and preview

`--sections changes configuration logs`, with six episodes of a Unitree G1. Each cell is one run, as wall seconds (CPU seconds of the command), at a load average of 38 to 95 on 32 cores.
The pools have three nodes and one active site. The second table's `configure` rows ran on three cores.

| Command | 5 members, 2 rounds | 5,000 members, 50 rounds |
|---|---|---|
| `pool abort` | 2.8 (0.7) | 1.1 (0.7) |
| `pool add-node`, from 3 to 5 | 2.2 (1.2) | 1.8 (1.4) |
| `pool nodes --wait` after it | 10.9 (1.3) | 45.8 (1.5) |
| `pool remove-node --wait` | 11.9 (1.4) | 39.4 (1.7) |
| `pool nodes` | 1.4 (1.0) | 1.4 (1.4) |
| `pool revoke`, with its checkpoint | 1.2 (0.6) | 1.6 (0.8) |
| `pool configure --set rounds.deadline_s` | 1.3 (0.8) | 1.8 (1.3) |
| `pool restore` | 1.8 (1.1) | 7.5 (6.8) |
| `pool reconcile`, with the site's start | 4.0 (0.5) | 4.7 (0.9) |

The members were enrolled after the changes of the nodes and after the backup, so the restore takes them from the checkpoint, and only the rounds affect the first five rows.

| Command | Small input | Large input |
|---|---|---|
| `pool configure --set recipe.local_steps=40`, `small` and `full` | 6.1 (6.8), 149 MiB | 19.3 (23.0), 1,567 MiB |
| `pool configure --validation-logs`, `small` and `full` | 9.0 (8.6) | 12.6 (8.1) |
| `data preview`, 10 and 1,000 episodes in five formats | 0.9 to 1.4 (0.9 to 1.3) | 1.3 to 2.4 (1.3 to 1.6; ALOHA 15.2) |

ALOHA has one file an episode, and several processes index those. The calibration trains with the new recipe, so a longer one takes longer. `full` with 500 steps was not timed.
