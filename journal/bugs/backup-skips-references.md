# While a node was down, a backup left out readable reference deltas

**Found by:** a model following the other testers' leads (`follow-up 6` of 0.5.0).

**How it showed.** `pool backup` exited 0, and counted the reference among the blobs that the pool no longer has.

**Cause.** After one timeout, it took every submission of an expired round for deleted.

**Fix.** It reads the oldest retained report first, and downloads its references. It requests no other submission of a round that the current retention lets expire.

**Test.** `tests/administration/test_steady_shares.py::test_backup_requests_of_the_expired_rounds_only_the_references`

**Cost.** None; a backup sends fewer requests.
