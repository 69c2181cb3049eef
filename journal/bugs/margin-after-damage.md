# A node with a corrupt piece counted toward the margin before it had read the others

**Found by:** the check of the promises (`known 8` of 0.5.0).

**How it showed.** The status reported a complete repair, and a fault on a second node then lost three blobs.

**Cause.** Only the round of the quarantined piece was checked. The rest waited for the scrubber, at 20 MB/s.

**Fix.** A new quarantined piece makes every round of the disk unchecked, and each check first reads the round's pieces without the rate limit. The quarantined
files stay until the end, so a restart begins again. Damage on a disk of which no read has failed remains unknown until the scrubber reaches it.

**Test.** `tests/storage/blobs/test_repair_order.py::test_one_corrupt_piece_makes_the_node_read_all_others_before_it_counts`

**Cost.** After one flipped bit, the status allows no failure until the whole disk is read. Under traffic that work gets a fifth of the time.
