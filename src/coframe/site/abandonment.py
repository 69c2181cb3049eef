"""What a site does with rounds that the pool no longer has: an opening that was not final, or a discontinuity's."""

import asyncio

from msgspec import UNSET
from msgspec.structs import replace

from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.rounds import Receipt
from coframe.protocol.signatures import Signed
from coframe.site.kept_rounds import KeptRounds
from coframe.site.state import AppliedDiscontinuity, HistoryEntry, SiteStore
from coframe.storage.clock import format_time, get_unix_time_ms


class RoundAbandonedError(RefusalError):
    def __init__(self, round_number: int) -> None:
        super().__init__(Reason.ROUND_LOST, f"the pool has resumed without its record of round {round_number}")


def build_abandoned_entry(round_number: int, receipt: Signed[Receipt] | None) -> HistoryEntry:
    return HistoryEntry(round_number, get_unix_time_ms(), None, None, receipt, None, is_abandoned=True)


async def abandon_rounds(store: SiteStore, first_round: int) -> None:
    """Record that the rounds from ``first_round`` on are lost, and let the site take part in their replacements.

    A replacement has another record, so a second commitment for its number discloses no more than a new round's.
    """
    state = store.state
    if state.pending is not None:
        entry = build_abandoned_entry(state.pending.record.message.round_number, state.pending.receipt)
        await asyncio.to_thread(store.append_history, replace(entry, is_abandoned=UNSET))
        first_round = min(first_round, entry.round_number)
    await asyncio.to_thread(store.abandon_history, lambda entry: entry.round_number >= first_round)
    await store.update_state(
        record=None,
        pending=None,
        last_committed_round=min(state.last_committed_round, first_round - 1),
        unchecked=tuple(item for item in state.unchecked or () if item.record.message.round_number < first_round)
        or UNSET,
    )
    await asyncio.to_thread(store.remove_round_directories)
    await asyncio.to_thread(KeptRounds(store.work_directory).remove_rounds, first_round)


def describe_abandonment(applied: AppliedDiscontinuity) -> str:
    discontinuity = applied.discontinuity
    description = (
        f"At {format_time(discontinuity.time_ms / 1000)} the pool's root key signed a discontinuity: the pool "
        f"continues from revision {discontinuity.revision} ({discontinuity.revision_hash[:16]})."
    )
    if applied.abandoned_head is None:
        return f"{description} This site had adopted no abandoned revision."
    head = applied.abandoned_head.message
    numbers = f"revision {head.number}"
    if head.number > discontinuity.revision + 1:
        numbers = f"revisions {discontinuity.revision + 1} to {head.number}"
    return (
        f"{description} It abandoned {numbers} ({hash_message(head)[:16]}), which this site had adopted. "
        "Replace any model that was exported from an abandoned revision."
    )
