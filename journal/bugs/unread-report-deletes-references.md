# One failed read of a report deleted reference deltas

**Found by:** a model reviewing the design, by reading; two models reproduced it (`core 7`, `follow-up 1` and `review 1` of 0.5.0).

**How it showed.** A transient `EIO`, or a restart of all nodes in which one started first, deleted a payload that the retained rounds combine.

**Cause.** The catalog suppressed the error and kept its previous list of references, which after a start is empty. The retention advanced without it.

**Fix.** The expired round and its references are one value, built from one report. While that is unreadable, the previous value applies, or after a start one
that deletes nothing, and the node reports no margin.

**Test.** `tests/node/test_reference_reader.py::test_nothing_more_expires_or_is_evicted_while_a_report_is_unreadable`

**Cost.** An unreadable report delays the retention by up to one round.
