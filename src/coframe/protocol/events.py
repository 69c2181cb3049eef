"""What ``coframe pool events`` lists. ``docs/formats/pool-log.md`` says how the nodes store it."""

from enum import StrEnum

from msgspec import UNSET, UnsetType

from coframe.protocol.api import PoolSettings
from coframe.protocol.encoding import Count, Message
from coframe.protocol.members import Member
from coframe.protocol.trust import TrustChain

EVENTS_PATH = "/v1/admin/events"


class EventKind(StrEnum):
    MEMBER_ENROLLED = "member_enrolled"
    MEMBER_JOINED = "member_joined"
    MEMBER_REISSUED = "member_reissued"
    MEMBER_REVOKED = "member_revoked"
    MEMBER_REINSTATED = "member_reinstated"
    MEMBER_KEY_ROTATED = "member_key_rotated"
    ORGANIZATION_CHANGED = "organization_changed"
    SETTINGS_CHANGED = "settings_changed"
    ROUND_ABORTED = "round_aborted"
    KEYS_CHANGED = "keys_changed"
    NODES_CHANGED = "nodes_changed"
    DISCONTINUITY_SIGNED = "discontinuity_signed"
    APPROVAL_REQUESTED = "approval_requested"
    APPROVAL_REJECTED = "approval_rejected"
    DELTAS_READ = "deltas_read"
    EVENTS_LOST = "events_lost"


class Event(Message, frozen=True):
    kind: EventKind
    description: str
    member: str | None = None  # The member that the event changes.
    round_number: Count | None = None  # The round that was read or aborted.
    # The node that stores the event sets the remaining fields.
    time_ms: Count = 0  # Unix time on that node.
    actor: str | None = None  # The member whose request caused it.
    approver: str | None = None  # The second administrator.


class EventPage(Message, frozen=True):
    records: dict[str, list[Event]]  # By metadata key. The keys sort in the order of the events.
    next_start: Count | None  # None on the last page.
    next_key: str | UnsetType = UNSET  # If it is set, the same ``start`` may have records after this key.


def has_new_credentials(previous: Member, member: Member) -> bool:
    """Return whether an administrator's write of ``member`` can pass the membership to another party."""
    old, new = ((item.role, item.public_key, item.invitation_hash) for item in (previous, member))
    return old != new


def describe_member_change(previous: Member | None, member: Member) -> list[Event]:
    """Return the events of an administrator's write."""
    access = "by invitation" if member.public_key is None else f"with key {member.public_key}"
    organization = member.organization or member.name
    terms = f"as {member.role}{f' of {organization!r}' * (member.organization is not UNSET)}, {access}"
    changes = []
    if previous is None:
        changes.append((EventKind.MEMBER_ENROLLED, f"enrolled {member.name!r} {terms}"))
    elif has_new_credentials(previous, member):
        changes.append((EventKind.MEMBER_REISSUED, f"enrolled the {previous.role} {member.name!r} again {terms}"))
    elif previous.is_revoked > member.is_revoked or previous.reinstated_round != member.reinstated_round:
        changes.append((EventKind.MEMBER_REINSTATED, f"reinstated the {member.role} {member.name!r}"))
    if previous is not None and (old := previous.organization or previous.name) != organization:
        changes.append((EventKind.ORGANIZATION_CHANGED, f"moved {member.name!r} from {old!r} to {organization!r}"))
    if member.is_revoked and not (previous and previous.is_revoked):
        changes.append((EventKind.MEMBER_REVOKED, f"revoked the {member.role} {member.name!r}"))
    return [Event(kind, description, member.name) for kind, description in changes]


def describe_own_key_change(previous: Member | None, member: Member) -> Event:
    """Return the event of a member's join or key rotation."""
    if previous is None or previous.public_key is None:
        kind, description = EventKind.MEMBER_JOINED, f"joined as {member.role} with key {member.public_key}"
    else:
        kind, description = EventKind.MEMBER_KEY_ROTATED, f"replaced its key by {member.public_key}"
    return Event(kind, description, member.name, actor=member.name)


def describe_key_change(chain: TrustChain) -> Event:
    key_set = chain.key_set.message
    node_indices = sorted(
        item.node_index for item in key_set.revoked_keys.values() if item.key_set_number == key_set.number
    )
    description = (
        f"installed key set {key_set.number} of root {chain.root.number}, with data key {key_set.data_key_version}"
    )
    revocations = "".join(f"; revoked a key of node {index}" for index in node_indices)
    return Event(EventKind.KEYS_CHANGED, description + revocations)


def describe_settings_change(previous: PoolSettings, settings: PoolSettings, is_revert: bool = False) -> list[Event]:
    """Return the events of every field but ``config``. ``is_revert`` marks a repeated request for the same revert."""
    descriptions = []
    if (last_round := settings.last_round) != previous.last_round:
        descriptions.append("resumed the rounds" if last_round is None else f"paused the pool after round {last_round}")
    if (target := settings.revert_to) != previous.revert_to or (is_revert and target is not None):
        descriptions.append("cancelled the revert" if target is None else f"requested a revert to revision {target}")
    if settings.requires_approval != previous.requires_approval:
        descriptions.append(
            f"turned the approval by a second administrator {'on' if settings.requires_approval else 'off'}"
        )
    return [Event(EventKind.SETTINGS_CHANGED, description) for description in descriptions]
