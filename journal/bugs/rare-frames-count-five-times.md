# A site with 9 distinct frames submitted deltas

**IDs:** clients-g 14. **Found by:** a model testing the clients.

**How it showed.** One frame filled 77% of the logs, and eight others 3% each. The site submitted, although 16 distinct frames are required.

**Cause.** The effective count was the reciprocal share of the rarest fifth, so n rare frames beside an idle one counted as up to 5n. The check of each camera used the same function.

**Fix.** The count is at most the number of mutually distinct examples, which one greedy pass finds.

**Test.** `tests/model/test_variety.py::test_rare_frames_beside_an_idle_frame_count_once`

**Cost.** One pass over at most 1,024 rows. Such a site now declines.
