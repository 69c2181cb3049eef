# A repeated `reinstate` lifted a later suspension

**Found by:** the model that [killed and repeated the commands](../killed-commands.md), from reading. A reviewing model reproduced it.

**How it showed.** `pool reinstate` was killed after its request. The site failed another audit in the next round, and the repetition lifted that suspension too, with exit code 0.

**Cause.** The request lifts every suspension up to the newest ended round, and nothing identified the repetition.

**Fix.** As for `abort`, the credentials directory has a record until the command has ended. If the first request took effect and one of its sites is suspended again, the repetition changes nothing and exits 1. A further run lifts the suspension.

**Test.** `tests/administration/test_repeated_commands.py::test_repeated_reinstatement_keeps_a_later_suspension`.

**Cost.** One request and one file write for each `reinstate`. A kill between the record's deletion and the exit is not recognized; the command has printed its result by then.
