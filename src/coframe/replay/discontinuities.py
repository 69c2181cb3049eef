"""A replay's checks of the pool's discontinuities. The chain alone does not show that revisions were abandoned."""

from collections.abc import Sequence

from coframe.protocol.encoding import hash_message
from coframe.protocol.pool_log import Discontinuity
from coframe.replay.history_checks import locate_errors, require_equal
from coframe.replay.pool_history import PoolHistory
from coframe.storage.clock import format_time


def check_discontinuities(history: PoolHistory) -> None:
    """The root key signed each one, and the chain has the revision that it kept unless a later one abandoned that."""
    discontinuities = history.list_discontinuities()
    for index, signed in enumerate(history.discontinuities or ()):
        with locate_errors(f"discontinuity {index + 1}"):
            discontinuity = history.build_trust_root().verify_root_message(signed, admits_earlier_roots=True)
            require_equal("the pool", discontinuity.pool, history.pool)
            number = discontinuity.revision
            if number < len(history.revisions) and not is_abandoned(discontinuities[index + 1 :], number, 0):
                actual_hash = hash_message(history.revisions[number].message)
                require_equal(f"the hash of revision {number}", actual_hash, discontinuity.revision_hash)


def is_abandoned(later: Sequence[Discontinuity], revision: int, round_number: int) -> bool:
    """Return whether a revision or a round that precedes the ``later`` discontinuities is beyond what one has kept."""
    return any(revision > item.revision or round_number > item.round_number for item in later)


def describe_discontinuity(discontinuity: Discontinuity) -> str:
    return (
        f"at {format_time(discontinuity.time_ms / 1000)} the root key abandoned any revision after "
        f"{discontinuity.revision} ({discontinuity.revision_hash[:16]}) and any round after "
        f"{discontinuity.round_number}; the later ones in this history replace them"
    )
