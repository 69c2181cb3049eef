# Killing and repeating the administrator's commands

A model checked that a command which is killed and repeated has the effect of one run. `strace` sent SIGKILL at the Nth call of a system call, for each N until the command
ended by itself. The command then ran again on real node processes, and the pool's state was compared. After `configure`, `upgrade`, `reconcile`, `revert`, `pause`, `revoke` and `reinstate`,
the administrator's checkpoint also had to be a new one. Each sweep ran once, after the fixes in [the restore's entry](bugs/interrupted-restore.md).

| Command | Kills at `fsync` | At `sendto` | At `unlink` | Repetitions that exit 1 and change nothing |
|---|---|---|---|---|
| `configure --set rounds.quorum=1` | 2 | 7 | 0 | |
| `upgrade`, from format version 3 | 2 | 19 | Not run | |
| `reconcile` | 2 | 31 | 1 | |
| `revert 0` | 2 | 6 | 1 | |
| `abort` | 2 | 4 | 1 | 1: its round had been aborted |
| `pause` | 2 | 6 | 0 | |
| `revoke` | 2 | 7 | 0 | |
| `reinstate` | 2 | 5 | 0 | |
| `rotate-certificates`, and its steps `trust`, `switch`, `retire` | 25, 20, 19, 19 | | Not run | 1: the last fsync of `retire` |
| `restore` of one node | 52 | | Not run | 1: the last fsync |
| `remove-node` that cancels a growth, every second call | 13 | Not run | Not run | 12: each kill after the request |

No repetition had a second effect. One kill of `restore` left a temporary copy of `api-ca.pem`, which a repetition now deletes.

The refusal of `remove-node` is deliberate. A further removal is as likely as a repetition, and after exit code 0 its caller would stop nodes that still serve.
So that sweep's failure is no bug. The killed command's repetition and a new command for a further removal have the same arguments, files and pool state, so any exit code 0 is wrong for one of them:
it removes two nodes too many, or reports a removal that did not happen. The refusal changes nothing, and names `--nodes 3`, which finishes the first command with exit code 0
(`tests/administration/test_interrupted_changes.py::test_repeated_cancellation_of_a_growth_names_the_command_that_finishes_it`).

A second model read the code and agrees. It repeated two kills on 3 real nodes: each time two repetitions exited 1 and named `--nodes 3`, and that command exited 0 with 3 serving nodes.

**Limits.** `strace` counts each thread's calls separately, so a kill at a second thread's Nth call is hidden by the first thread's. Only `rotate-certificates` and `remove-node` ran with 3 nodes. No round opened
between a kill and its repetition, except for `abort`; `tests/administration/test_repeated_commands.py` covers that for `revert`. `configure` did not change the recipe or the validation logs.
A round between a `reinstate` and its repetition has [its own entry](bugs/repeated-reinstatement.md).
