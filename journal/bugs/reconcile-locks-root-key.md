# `pool reconcile` failed with a read-only root key that it did not need

**Found by:** a model testing [the silence period](../silence-period.md), on real processes with a read-only mount of `admin/`.

**How it showed.** After a restart, `pool reconcile` ended with "Read-only file system" for the root key's lock file, and did not wait for the sites. The status now asks for that command after each long outage.

**Cause.** The command tries to send the root key's newest chain, and ignored only a `CoframeError` from that optional step.

**Fix.** It ignores an `OSError` too. A step that needs the root key still reports it.

**Test.** `tests/node/cluster/test_reconciliation.py::test_reconcile_after_a_restart_needs_no_lock_on_the_root_key`.
