# One site filled every disk with answers that were never recorded

guards 4, the API's part. Found by a model testing the guards.

**How it showed.** A site sent different bodies for one challenge, and closed each connection after the last byte. In 52 s every disk and its reserve were full, and the round could
neither end nor be aborted.

**Cause.** The disconnect cancelled the handler between the durable write and the slot's transaction, so the challenge stayed open. Nothing counted an answer's bytes.

**Fix.** Once the whole body has been read, the write and the transaction run in a task that the disconnect does not cancel, and the site's lock is held until it ends.
A node can still fail between the two, so each API worker also accepts at most 4 different answers to one challenge, and 8 times the answer's size limit in bytes.
The bytes of a request that the node fails are refunded, but the count of different answers is not: an honest site repeats the same answer, which takes no more space.
The blob store keeps room for revisions and reports, and collects unnamed submissions ([storage](../../docs/storage.md#full-disks)).

**Test.** `tests/deterministic/test_node_faults.py`: `test_answer_is_recorded_although_its_sender_disconnects`, `test_node_that_cannot_record_answers_stores_few_of_one_site`.

**Cost.** An answer can now get `upload_limit`.
