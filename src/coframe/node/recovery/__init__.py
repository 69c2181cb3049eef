"""The pool log, its finality, and the one procedure by which a pool resumes after a start without a live quorum."""
