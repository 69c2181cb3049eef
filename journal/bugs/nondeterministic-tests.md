# Tests whose result depended on a secret or a port

Found by a model reading the test suite, after the dashboard's test of two poisoners had failed in a full run.

**Secrets.** A round's secret selects the gates' samples and the sketches, and a site's secret its batches. The challenges, the checked probes and the validation scale
also follow from the round record, which holds random keys and ports. By the audit's bounds, `test_forgers_are_refused_with_a_reason` could fail in up to 2.8% of its runs.

- The fixture `fixed_secrets` derives both secrets from the round number and the site's name, in the test's process and, through a `sitecustomize`, in its descendants.
  All of `tests/system/` uses it, and so do the tests of replay.
- `fixed_challenges` also leaves the hashes of the record and the commitment out of those three draws. `tests/system/test_rounds.py` and the tests of the demo, the dashboard
  and `pool explain` use it. The other tests run the real derivation.
- A fix that failed: with only the secrets fixed, the poisoners' test passed once and then failed, because each delta's validation scale still varied.
- The product has no such setting. `tests/administration/test_round_secrets.py` shows that two pools share no secret, trace, answer, measurements or weights without the fixture, and all five with it.

**Ports.** The S3 server, the simulator's barrier, the control port's contract test and the site's mock node released an ephemeral port and bound it later, so any connection could take it
meanwhile. They now hold a reservation. No test binds a fixed port.

**Load.** `test_endless_retries_are_logged` allowed 0.5 s for a warning, and now waits for it. 300 tests of storage, transport and locks that have short timeouts passed with four workers on one shared core.

**What remains.**

- In the other system tests, an honest delta passes the calibrated gates at a random validation scale. No failure was seen, and the rate was not measured.
- Nodes of earlier releases, and nodes with the `slow_disk` fault, which has its own `sitecustomize`, draw random round secrets.
- These fault tests have real deadlines, which were not changed, and can fail on an overloaded machine: both of `tests/system/test_schedule.py`,
  `test_full_disks_on_all_nodes_cost_no_site_its_place`, `test_stale_and_silent_sites_do_not_stall_the_round`, and the probes' tests in `tests/storage/blobs/test_slow_nodes.py`.

**A fix that failed at first.** `fixed_challenges` also changed the validation scales of a calibration, whose cached result all tests share. A pool's gates then depended on which test ran first, and one
test failed in a full run. It looked like a data race in the gates, but 112 repeated simulations on 16 threads and 50 calibrations were equal, and the patch alone gave the wrong value. The fixture now leaves calibrations alone.
