# After a restore, an auditor reported a fork of an honest pool

- **ID:** clients-g 2. **Found by** a model testing the clients.
- **How it showed:** an auditor cosigned three skipped rounds that no site saw. The restored pool opened them again and published, and every later replay of that auditor failed.
- **Cause:** a restore learns round numbers only from sites and checkpoints, and a replay took any other head after the cosigned round for a fork.
- **Fix:** a cosigned head that is on the chain counts up to its own round. The auditor replays the later rounds again, and a site lists them as not cosigned. Another head still fails.
- **Not chosen:** asking the auditors for the round number. A restored pool refuses them until they are reinstated.
- **Test:** `tests/administration/test_delta_access.py`.
- **Cost:** a pool that tells an auditor that a published round was skipped no longer fails a site's replay without `--auditor-key`. Withholding the round from the auditor already had that effect.
  Until the restored pool reaches the cosigned round, a replay reports that its history ends before it. That is true and ends by itself, so it counts as no bug; a second model agreed.
