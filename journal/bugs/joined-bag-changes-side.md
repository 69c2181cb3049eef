# Held-out frames were trained on after a missing file of a split bag arrived

**Found by:** a model testing the clients, by reading; another reproduced it.

**How it showed.** While a middle file was missing, the files before and after it were two episodes, which could get different sides. Once it arrived, the joined episode had the side of its start.
Frames also changed sides when a larger `maximum_gap_ms` joined episodes, when files arrived at both ends, and when a recorder deleted its oldest file as it added one.

**Cause.** Every key described the start, the end or the name of a whole episode.

**Fix.** An episode of a bag stores one anchor for each of its files: a hash of a frame in the middle third, its action and its log time, and the time at which that part starts.
A changed episode with anchors of both sides is divided at those starts, and an unrecognized episode gets the side of its anchors. Log times select the frames to read, so other bags cost no read.
Simulated bags can have equal times, and pixels tell them apart. An anchor that is stored on both sides, or that four new episodes share, assigns no side.

Leaving out the joined episode was rejected: a site whose logs are one long bag would lose all of them.

**Tests.** In `tests/logs/test_changed_logs.py`, `test_held_out_file_of_a_split_bag_is_not_trained_on_after_a_missing_file_arrives` and the two after it.
In 40 random histories of 5 scans, in which the files of 6 bags were added, deleted and moved, no frame changed sides.

**Cost.** One more frame is decoded and 32 bytes are stored for each file of a new or changed episode. No step crosses a division. Release 0.3.0 stored no anchors, so they exist from the first start after the upgrade.
