# Replay accepted a configuration that no administrator signed

**Found by:** a model testing the replay (`replay 2` of 0.5.0).

**How it showed.** With two nodes' keys, a round with a quorum of 1 and no signed change was appended to a bundle. Replay matched, without a `Not checked` line, if the record had no anchor or the bundle started at round 2. `--follow` had the second gap in each batch.

**Cause.** The checker returned success when it had nothing to check with: no anchor, or no proof so far.

**Fix.** After the key set's checkpoint, a round cannot drop the anchor. A live replay starts from the newest proof of the 256 earlier rounds, and `--follow` keeps the state between batches. Without a proof, the configuration and the sites' keys must be the previous round's, and a `Not checked` line names the rounds. Requiring an anchor in *every* round after the checkpoint would refuse honest pools, since rounds can open between the root's read of the checkpoint and its adoption.

**Test.** `tests/administration/test_signed_administration.py::test_replay_from_any_round_refuses_a_configuration_that_no_administrator_signed`

**Cost.** A live replay from a later round downloads up to 256 more reports, once. A bundle has no earlier proof, so one that starts later has a `Not checked` line.
