# Damage that a site cannot restore still costs it an audit (open)

**Found by:** the models that wrote and tested [the repair](damaged-trace-suspends-site.md).

## Cases that end in an `audit_timeout`

A site that restarts during its audit gets this offense if:

- `credentials.json` is damaged. The site [names it](unnamed-damaged-site-files.md).
- Its settings are unreadable, and [their copy cannot be used](unreadable-settings-time-out-audit.md). The site names the file.
- Two files that it needs are lost, or damaged at the same offsets or in more than four ranges. The site names one.
- Several segments of `tensors.bin` are damaged in that way, and training again exceeds `challenge_timeout_s` (74 CPU-seconds for `full` at 500 steps).

In format version 6, [a late audit](../late-audits.md) removes the offense once the site can answer: after the second training, or after its operator has restored the credentials or the settings. The delta stays lost. Lost examples stay an offense, since an excuse would be a forger's free draw.

**Fixed in part.** Any damage to two segments used to defeat the parity. The XOR of the parity and all segments shows the damaged ranges, so the site now tries each subset of up to four,
and the segment's digest selects one. That restores flipped bits and overwritten blocks in several files, and costs an intact round nothing. For `full`, restoring two files takes 0.9 CPU-seconds.

**Why the rest stays.** The examples and the secret cannot be computed again, and one parity holds one byte for each offset. More parities would each add 82 MB and 0.6 s before the upload for `full`,
and only raise the limit: no redundancy in a directory survives the loss of more than its own size.

**Failed attempt for the key.** Whatever restores a truncated `credentials.json` is a second copy of the private key. With a copy in the round's directory, the site passed the audit. But after `credentials.json`
was deleted, a search of the directory still found the key, and a stopped site never removes that copy. That is worse than one offense, so it was reverted.

## A round that 0.3.0 began, damaged before 0.4.0 first loads it

Such a round has neither checksums nor copies of its seeds. The site [verifies its transcript](trace-changes-during-answer.md), which finds a damaged trace. It cannot find these:

| Damage | Result | Why |
|---|---|---|
| The newest seed is lost | The site would answer another seed, which only dishonest nodes send | The files equal those of a site that has not yet received that challenge. Refusing both gives an offense to every site that upgrades during an audit. |
| An answered seed changes | `audit_failed` | Any 32 bytes are a valid seed. The pool repeats only the newest challenge, and the site cannot derive a seed before the round's secret is released. |

Changed parameters in `trace.json` [are restored](changed-manifest-fails-audit.md). By reading, `audit_failed` also follows from a change of `start_weights.bin` that is too small to alter the replayed steps. A site that upgrades between two rounds has none of these cases.

**Test.** The strict expected failures in `tests/site/test_damaged_round_files.py`, `test_damaged_trace.py` and `test_changing_trace.py`.
`test_parity_restores_up_to_four_damaged_ranges_at_different_offsets` and the `flip` case of `test_restarted_site_passes_the_audit_with_two_files_damaged` test the fixed part.
