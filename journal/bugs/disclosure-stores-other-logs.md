# `site disclosure --data OTHER` changed the site's held-out file

**ID:** a lead of the second report on the clients of 0.5.0. **Found by:** a model testing the clients, by reading. The test reproduced it.

**How it showed.** A command that only inspects stored the other logs' sides in `.coframe-held-out.safetensors`.

**Cause.** Only `site finetune` gave other logs a temporary split.

**Fix.** The report and the sample use one too, with the site's `min_transition_count`.

**Test.** `tests/site/test_inspection.py::test_disclosure_of_other_logs_keeps_the_held_out_file`

**Cost.** None.
