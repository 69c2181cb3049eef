# A site that rescanned or restarted between all rounds kept one batch

**ID:** `site 4` of 0.5.0. **Found by:** a model testing the site daemon and its logs.

**How it showed.** No transition of 10 rounds came from 3,000 added recordings.

**Cause.** Each source's first refill took the stored latest batch, and stored no other. Two further causes had the same effect: a rescan's new source canceled the running refill, and a clip that was read from the cache did not become one of its newest, with which the next source starts. The property test found the last.

**Fix.** A batch is stored only until it has matched. A new source repeats the refill that it interrupts. A sampled clip that is read from the cache is stored again.

**Test.** `tests/logs/test_sampled_changes.py::test_site_that_restarts_after_each_refill_draws_new_batches`, `::test_rescan_that_interrupts_a_refill_repeats_it`, and `tests/logs/test_sampled_properties.py`

**Cost.** One write for each cached clip of a refill.
