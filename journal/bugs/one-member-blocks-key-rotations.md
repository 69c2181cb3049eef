# One member blocked all others' key rotations

**Found by:** a model testing the guards (`guards 16` of 0.5.0).

**How it showed.** With several regions, a viewer rotated its key 2,000 times. Every other rotation then got `conflict` until the next opening, which a paused pool never has.

**Cause.** The limit on stored changes was the whole pool's.

**Fix.** One member may store 8 rotations between two openings. The pool's limit stays, since a snapshot of the log has every stored change. Reaching it takes 250 members.

**Test.** `tests/node/test_member_writes.py::test_one_member_cannot_use_up_the_rotations_before_an_opening`

**Cost.** A rotation reads the stored changes, and not only their keys.
