# A forger withheld an answer in every round, and was never suspended

guards 2, rounds 1, core 4. Found independently by three models, which tested the guards and the rounds and reviewed the design.

**How it showed.** After its last challenge, a site opened answer requests without a body. It got `round_timeout`, which is no offense, and so a free draw in every round.

**Causes.** A request's delay was its duration minus its reads, so the wait for the site's own lock was credited, once for each concurrent request. And the reported total could decrease,
which the timer took for a restarted worker, and credited again in full.

**Fix.** `request_waits.py` credits only the waits that `Admission` marks: the metadata store, a permit and the blob store, without the reads of the body. The wait for a permit
is the site's own if the permit is an excess one, or if the site holds or awaits another. A request's intervals count once they reach 0.25 s, and join a union for the site and round, whose
length never decreases. A report names its round and the worker's run, and the timer credits only the excess over that run's highest report.
A request that names another round no longer resets the total, or earns any.

The timer still adds the totals of different workers, up to the step's duration. It gets no intervals, and guessing them from the reports' arrival would take credit from honest sites whenever a report is late.
The first fix left a hole there, found by calculation: a timer is about 1 ms late in each report interval, and a site that trickled to the 28 workers of seven nodes would have got back a tenth of its time.
So a report interval in which a request waited for less than a tenth now earns nothing.

A site that overloads the workers still gets credit, but [only for a limited number of rounds](overload-excuses-withheld-answer.md).

**Test.** `tests/deterministic/test_node_faults.py::test_requests_without_a_body_do_not_excuse_a_withheld_answer`, `tests/node/test_transfer_monitor.py`,
`tests/node/test_round_timer.py::test_reports_that_arrive_out_of_order_are_credited_once`.

**Cost.** A new control endpoint, `/worker-report`. A node of an earlier release answers 404 and then gets the old report. The bug remains on such nodes until they are upgraded.
