"""The pool's mode, and its transition function.

    Serving -> AdoptingLog <-> AwaitingWitnesses -> Resuming -> Serving

Only ``Serving`` appends to the log. No event stands for a timeout: the pool leaves ``AwaitingWitnesses`` on the
witnesses' promises or on the root key's discontinuity, and on nothing else.
"""

from dataclasses import dataclass

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.protocol.encoding import Count, Digest, Message
from coframe.protocol.pool_log import Discontinuity, Epoch, RecoveryNeeds, choose_next_epoch
from coframe.protocol.signatures import Signed


class RecoveryPlan(Message, frozen=True):
    """The state in which the pool would resume from the adopted log."""

    stored_revision: Count  # The head on the nodes' disks.
    stored_round: Count  # The last round that has ended there.
    head_revision: Count
    head_hash: Digest
    weights_revision: Count
    round_number: Count
    lost_round_count: Count = 0
    needs: RecoveryNeeds | None = None
    lacks_headers: bool = False  # The adopted head is not linked to the stored chain, so this plan abandons it.
    has_fork: bool = False  # A site holds another revision with the head's number, from a release without a log.
    # If the head is of such a release and only sites hold it: who has sent it, and how many organizations must too.
    head_senders: tuple[str, ...] | UnsetType = UNSET
    missing_confirmation_count: Count | UnsetType = UNSET
    missing_round: Count | UnsetType = UNSET  # The first ended round whose copy a site should supply.


class Serving(Message, frozen=True, tag="serving"):
    epoch: Epoch
    plan: RecoveryPlan | None = None  # Of the newest recovery.


class AdoptingLog(Message, frozen=True, tag="adopting_log"):
    """The nodes make their members and witnesses those of the newest known log."""

    epoch: Epoch


class AwaitingWitnesses(Message, frozen=True, tag="awaiting_witnesses"):
    epoch: Epoch
    plan: RecoveryPlan


class Resuming(Message, frozen=True, tag="resuming"):
    """The nodes write the chain, the round state and the first entry of the epoch."""

    epoch: Epoch
    plan: RecoveryPlan
    discontinuity: Signed[Discontinuity] | None = None


PoolMode = Serving | AdoptingLog | AwaitingWitnesses | Resuming


@dataclass(frozen=True)
class Restarted:
    """The nodes started without a live quorum, or a witness proved that another run of them has superseded this one."""

    nonce: str
    promised_epoch: Epoch | None = None  # The witness's.


@dataclass(frozen=True)
class InputChanged:
    """The nodes received a newer log, a header, weights or an administrator's change."""


@dataclass(frozen=True)
class LogInstalled:
    plan: RecoveryPlan


@dataclass(frozen=True)
class RepliesCounted:
    log_era: int | None  # Of the adopted log. None if the pool has none.
    has_promises: bool  # From R witnesses of each set that counts.
    has_supplies: bool  # As many have sent what they hold of the plan's needs.
    has_witnesses: bool = True  # The adopted log's newest witness set names sites.


@dataclass(frozen=True)
class DiscontinuitySigned:
    discontinuity: Signed[Discontinuity]  # Verified, and for the adopted log.
    plan: RecoveryPlan


@dataclass(frozen=True)
class EpochStarted:
    plan: RecoveryPlan


@dataclass(frozen=True)
class SitesAppointed:
    """Sites replace the administrator as the witnesses."""

    nonce: str


ModeEvent = (
    Restarted | InputChanged | LogInstalled | RepliesCounted | DiscontinuitySigned | EpochStarted | SitesAppointed
)


def awaits_later_era(epoch: Epoch, log_era: int | None, has_witnesses: bool) -> bool:
    """Return whether the recovery of ``epoch`` must adopt a log of a later era than ``log_era``, which has existed.

    After a log without witnesses, the next era can be that of an appointment which no member has stored. That recovery
    awaits every member that could have made an entry of it final. See journal/bugs/promise-outlives-its-era.md.
    """
    return epoch.era > (0 if log_era is None else log_era + (not has_witnesses))


def advance_mode(mode: PoolMode, event: ModeEvent) -> PoolMode:
    """Return the mode after ``event``. It is ``mode`` itself if the event does not apply."""
    match mode, event:
        case _, Restarted(nonce, promised_epoch):
            known = mode.epoch, promised_epoch or mode.epoch
            highest = replace(max(known), number=max(epoch.number for epoch in known))  # Of any era.
            return AdoptingLog(choose_next_epoch(highest, nonce))
        case AwaitingWitnesses() | Resuming(), InputChanged():
            return AdoptingLog(mode.epoch)
        case AdoptingLog(), LogInstalled(plan):
            return AwaitingWitnesses(mode.epoch, plan)
        case AwaitingWitnesses(epoch, plan), RepliesCounted(log_era, True, has_supplies, has_witnesses):
            has_newest_era = not awaits_later_era(epoch, log_era, has_witnesses)
            # Missing weights cost a revert, but missing headers would cost final revisions.
            has_data = plan.needs is None or (has_supplies and not plan.lacks_headers)
            is_disputed = plan.has_fork or plan.missing_confirmation_count
            return Resuming(epoch, plan) if has_newest_era and has_data and not is_disputed else mode
        case Serving() | AwaitingWitnesses(), DiscontinuitySigned(signed, plan):
            return Resuming(mode.epoch, plan, signed) if signed.message.epoch.era > mode.epoch.era else mode
        case Resuming(epoch, _, signed), EpochStarted(plan):
            return Serving(epoch if signed is None else signed.message.epoch, replace(plan, needs=None))
        case Serving(epoch), SitesAppointed(nonce):
            # The administrator may never store that entry. The era makes it outrank a log that only they have resumed.
            return replace(mode, epoch=Epoch(epoch.era + 1, epoch.number + 1, nonce))
    return mode
