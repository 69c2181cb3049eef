# A killed restore left two originals, and its output could lack acknowledged entries

**ID:** new; a gap in [the fix for two originals](restore-leaves-two-originals.md).

**Found by:** a model testing that fix, which saw the first case and read the second.

**How it showed.** A restore that was killed before its last step left both its source and its output as originals. The restore also read the source's log before it copied the blobs, which can take hours.
What the source acknowledged meanwhile was missing from the output, which still answered for the administrator. Either can resume a pool without a final entry, and so fork the chain.

**Cause.** The claim was copied first and withdrawn last, instead of moved. Three more cases had that cause. Two concurrent restores both became originals. The output had its claim before its log.
A command that was running with the source had read the claim only at its start, and went on acknowledging.

**Fix.** After the blobs, in this order: the source gives up its claim under a lock, its log is read, the output gets that log and then the claim, and only then can a node start. The initial records are built again if the log or the claim has changed.
A witness reads the claim for each report, after it has stored the entries that the report names. So the log that the restore reads has every acknowledged entry.

| Option | Why it lost |
|---|---|
| Withdraw the claim before the blobs | Each restore that fails for lack of space would leave no original. |
| Only swap the two writes | Built first. A restore that is interrupted while it writes the nodes then leaves its claim in an output that the repetition deletes, so that needs `--no-other-copies`. The repetition now moves the claim back first, if both logs are equal. |

**Cost.** A kill between the two claims leaves no original, so the repetition needs `--no-other-copies`, and says so. Each report of an administrator's command reads one small file more.

**Test.** `tests/administration/test_restore_claims.py`. Its first test interrupts a restore at each of its renames in turn.
