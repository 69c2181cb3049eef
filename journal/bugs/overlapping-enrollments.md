# Overlapping runs of `pool enroll` left invalid invitations

**Found by:** a model that checked each command for the effect of a repetition.

**How it showed.** Two runs with one roster were started together, six times. 1,506 of 1,800 files had a token that the pool did not know, and a further run said "already invited".

**Cause.** Each run wrote its own random tokens to the same files. The last write decided the files, and the first request the members. A killed run's late request has the same effect on its rerun.

**Fix.** A run locks the output directory, and derives its tokens from a random seed that stays there until a run has succeeded. The replaced member record is part of the derivation, so each reissue has a new token.

**Tried or rejected.** Tokens derived from the administrator's key would need no file, but a replaced key could compute them.

**Test.** `tests/administration/test_repeated_commands.py::test_invitation_is_valid_if_the_interrupted_request_arrives_during_the_rerun`.

**Cost.** A second listing of the members. NFS cannot lock a directory, so there only the rerun of an interrupted run is safe.
