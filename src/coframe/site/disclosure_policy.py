"""The rounds that a site declines because of who would learn what from its delta."""

from pathlib import Path
from typing import Literal

from coframe.audit.disclosure import DisclosureError, DisclosureLimits, check_disclosure_limits
from coframe.model.step_table import BATCH_SIZE
from coframe.protocol.encoding import Count, Message, encode_message
from coframe.protocol.model_config import Recipe
from coframe.protocol.pool_config import PoolConfig
from coframe.storage.files import PRIVATE_FILE_MODE, read_message_file, write_file_atomically

PINNED_LIMITS_FILE_NAME = ".coframe-limits.json"
DEFAULT_EXAMPLE_COUNT = Recipe().local_steps * BATCH_SIZE


class DisclosurePolicy(DisclosureLimits, frozen=True):
    """The ``[disclosure]`` table of ``site.toml``."""

    min_quorum: Count = 1
    allow_open_deltas: bool = False
    min_transition_count: Count = DEFAULT_EXAMPLE_COUNT  # A model memorizes transitions that it trains on repeatedly.


class PinnedLimits(Message, frozen=True):
    """The lower limits for keys that ``site.toml`` omits. They are fixed at the site's first contact with the pool."""

    min_local_steps: Count = 100  # After very few steps, a delta is nearly the gradient of one batch.
    min_quorum: Count = 10  # A revision of very few sites is close to their deltas.
    version: Literal[2] = 2


def load_pinned_limits(directory: Path) -> PinnedLimits:
    path = directory / PINNED_LIMITS_FILE_NAME
    return read_message_file(path, PinnedLimits) if path.exists() else PinnedLimits()


def pin_limits(directory: Path, config: PoolConfig) -> PinnedLimits:
    """Lower the default limits to the values of ``config``, unless ``directory`` already has pinned limits."""
    path, limits = directory / PINNED_LIMITS_FILE_NAME, load_pinned_limits(directory)
    if not path.exists():
        limits = PinnedLimits(
            min(limits.min_local_steps, config.recipe.local_steps), min(limits.min_quorum, config.rounds.quorum)
        )
        write_file_atomically(path, encode_message(limits), PRIVATE_FILE_MODE)
    return limits


def get_required_transition_count(policy: DisclosurePolicy, example_count: int) -> int:
    """Return how many distinct transitions a round that trains on ``example_count`` examples must sample from.

    The count grows with a recipe that is longer than the default, so that no recipe reuses a transition more often.
    """
    return policy.min_transition_count * max(example_count, DEFAULT_EXAMPLE_COUNT) // DEFAULT_EXAMPLE_COUNT


def check_transition_count(transition_count: int, example_count: int, policy: DisclosurePolicy) -> None:
    """Raise ``DisclosureError`` if ``policy`` forbids sampling ``example_count`` examples from ``transition_count``."""
    if transition_count < (required_count := get_required_transition_count(policy, example_count)):
        raise DisclosureError(
            f"the logs are too small: they supply {transition_count:,} distinct transitions, expected at least "
            f"{required_count:,}, because frames of smaller logs can be approximated from a delta; for a trial, set "
            "min_transition_count = 0 under [disclosure] in site.toml (`coframe site join --min-transition-count 0`)"
        )


def check_round_disclosure(config: PoolConfig, quorum: int, policy: DisclosurePolicy) -> None:
    """Raise ``DisclosureError`` if ``policy`` forbids a round with ``config`` and ``quorum``."""
    check_disclosure_limits(config.model, config.recipe, config.audit, policy)
    if quorum < policy.min_quorum:
        raise DisclosureError(f"the round's quorum is {quorum}, min_quorum is {policy.min_quorum}")
    if config.has_open_deltas and not policy.allow_open_deltas:
        raise DisclosureError("the pool lets every site read every delta, and allow_open_deltas is false")
