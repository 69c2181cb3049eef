# Answers could take the room that ends a round

**IDs:** guards 4, the storage part. **Found by:** a model testing the guards.

**How it showed.** One site's unrecorded answers filled every disk. Neither the revision nor the report of `pool abort` fitted.

**Cause.** Answers, revisions and reports had one write class, and collection waited for the round's end.

**Fix.** They now leave a half, a quarter and an eighth of the reserve free; each holder derives the class from the blob. A node that is into its reserve deletes a sealed round's submissions that no slot names. The slots count only if the round is still closed after their listing, since its end deletes them. [The limit on answers](unrecorded-answers.md) is the other part.

**Test.** `tests/storage/blobs/test_damage.py::test_answers_leave_room_for_the_revision_and_the_revision_for_the_report` and `::test_full_disk_loses_the_unnamed_submissions_of_a_sealed_round`, `tests/node/test_ledger_catalog.py`.

**Cost.** Answers and the repair of submissions have half of the reserve, not three quarters.
