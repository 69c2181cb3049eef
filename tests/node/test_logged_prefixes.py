"""A start from old disks loses each metadata record that the pool log omits, so every omission needs a reason."""

import importlib
import pkgutil
import re

import coframe.node
from coframe.node.state.ledger import LOGGED_PREFIXES

# A record that a verdict, a standing or an access check reads belongs in ``LOGGED_PREFIXES``, unless it is derived.
DISPOSABLE_PREFIXES = {
    "log/": "the log itself, and replies that each witness repeats",
    "recovery/": "inputs of one recovery",
    "events/": "each entry carries those of its write",
    "revisions/": "derived from the logged round states and the sites' headers",
    "results/": "derived from the logged round states, or replaced by `round_lost`",
    "member_keys/": "derived from the logged members",
    "membership_version": "only compared, and rewritten by each recovery",
    "join_version": "only compared, together with membership_version",
    "member_generations/": "only compared, and a rate limit",
    "member_barriers/": "only compared, by a request that waits for the running workers",
    "completed_requests/": "a repeated request is still checked against the logged members and settings",
    "slots/": "the sites submit again, and an audit that a recovery interrupts is no offense",
    "late_audits/": "the site repeats its late audit after a recovery, before it sends a delta",
    "interrupted_audits": "each recovery derives it from the slots",
    "attempts/": "listed in a report, without a verdict",
    "elapsed/": "an earlier time only lengthens the round",
    "proposals/": "a proposal changes nothing without an approval",
    "keys/": "signed by the root, and returned by the members",
    "key_log/": "derived from the trust chain",
    "nodes/": "each node writes its own; the requested node set and the archive's marker are logged",
    "supervisor/": "of one run of etcd",
    "checksum_stage": "describes this disk's records",
    "cluster_version": "derived from the nodes' records",
    "cosignatures/": "each auditor signs again",
    "error-reports/": "for display; each site sends a new one",
    "wrong_results/": "for display",
    "damaged_records": "for display",
    "blocked_opening": "for display",
    "blocked_publication": "for display",
    "releases/": "for display; each request renews it",
    "known_addresses/": "each site confirms them again",
    "read_times/": "for display",
}
# Constants with the same suffixes that name no record of a running pool.
OTHER_CONSTANTS = re.compile(r"PATH_PREFIX$|^EARLIER_|^(DISCARDED|RETAINED|TOKEN|MARKER)_PREFIX$")


def list_metadata_keys() -> set[str]:
    modules = pkgutil.walk_packages(coframe.node.__path__, "coframe.node.")
    return {
        value
        for module in modules
        if not module.name.endswith("__main__")
        for name, value in vars(importlib.import_module(module.name)).items()
        if isinstance(value, str) and name.endswith(("_KEY", "_PREFIX")) and not OTHER_CONSTANTS.search(name)
    }


def test_each_metadata_key_is_logged_or_declared_disposable():
    keys = list_metadata_keys()
    assert sorted(key for key in keys if not key.startswith((*LOGGED_PREFIXES, *DISPOSABLE_PREFIXES))) == []
    assert [prefix for prefix in DISPOSABLE_PREFIXES if not any(key.startswith(prefix) for key in keys)] == []
