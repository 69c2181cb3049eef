"""The changes that need a second administrator while ``PoolSettings.requires_approval`` is set."""

from collections.abc import Iterable, Iterator
from typing import Any

import msgspec

from coframe.protocol.api import PoolSettings
from coframe.protocol.authorization import SignedRequest
from coframe.protocol.encoding import Count, Digest, Message, derive_bytes, encode_message
from coframe.protocol.events import (
    Event,
    EventKind,
    describe_member_change,
    describe_settings_change,
    has_new_credentials,
)
from coframe.protocol.members import READER_ROLES, Member, MemberName, Role
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.pool_file import list_changes, list_setting_paths

PROPOSALS_PATH = "/v1/admin/proposals"
PROPOSAL_LIFETIME_MS = 7 * 86_400_000

# By the last part of a field's path. Any other change of these tables needs an approval, in either direction.
_GUARDED_FIELDS = ("gates", "audit", "withheld", "delta_access", "rounds.quorum")
_STRICTER_IF_LOWER = ("residual_limit", "regression_limit", "clip_norm", "limit", "full_weight_limit", "no_gain_weight")
_STRICTER_IF_HIGHER = ("quorum", "quorum_percent", "max_penalty")

MemberChange = tuple[Member | None, Member]


class SettingsChange(Message, frozen=True):
    previous: PoolSettings
    requested: PoolSettings
    config: PoolConfig  # The content of ``requested.config``, which the nodes need not keep until then.


class Proposal(Message, frozen=True):
    """An administrator's request that waits for another administrator. Until then no part of it applies."""

    proposer: MemberName
    proposer_key: Digest  # The proposal is void once this key is revoked or replaced.
    time_ms: Count
    descriptions: tuple[str, ...]  # Of every change in the request.
    members: tuple[MemberChange, ...] = ()
    settings: SettingsChange | None = None
    request: SignedRequest | None = None  # The proposer's.

    @property
    def content_hash(self) -> str:
        """A repeated request has the same one."""
        return derive_bytes("proposal", encode_message((self.proposer_key, self.members, self.settings))).hex()

    @property
    def proposal_id(self) -> str:
        return self.content_hash[:16]


class ProposalSummary(Message, frozen=True):
    id: str
    proposer: MemberName
    time_ms: Count
    descriptions: tuple[str, ...]


def grants_read_access(previous: Member | None, member: Member, has_open_deltas: bool) -> bool:
    """Return whether the write lets a further party read deltas. A site's new key reads that site's earlier ones."""
    # A new key counts for a revoked member too, since the proposal to reinstate it would not show the key.
    is_new = previous is None or has_new_credentials(previous, member)
    if member.role in READER_ROLES or (has_open_deltas and member.role is Role.SITE):
        return is_new or (previous is not None and previous.is_revoked > member.is_revoked)
    return is_new and previous is not None and member.role is Role.SITE


def needs_approval(previous: Member | None, member: Member, has_open_deltas: bool) -> bool:
    """Return whether the write changes who reads deltas, who approves, or what counts toward the quorum.

    A revocation is exempt, since it must apply at once. So is a site's reinstatement, which only undoes one.
    """
    if grants_read_access(previous, member, has_open_deltas):
        return True
    if previous is None:
        return member.role is Role.SITE
    if has_new_credentials(previous, member):
        return previous.role is not Role.VIEWER
    return member.role is Role.SITE and member.organization_key != previous.organization_key


def describe_member_changes(changes: Iterable[MemberChange]) -> tuple[str, ...]:
    return tuple(event.description for change in changes for event in describe_member_change(*change))


def _flatten_fields(value: Any, path: str = "") -> Iterator[tuple[str, Any]]:
    if isinstance(value, dict):
        for key, item in value.items():
            yield from _flatten_fields(item, f"{path}.{key}" if path else key)
    else:
        yield path, value


def list_changed_fields(previous: PoolConfig, config: PoolConfig) -> dict[str, tuple[Any, Any]]:
    """Return the stored values before and after, by each differing field's path. None stands for UNSET."""
    old, new = (dict(_flatten_fields(msgspec.to_builtins(item))) for item in (previous, config))
    return {path: (old.get(path), new.get(path)) for path in sorted(old | new) if old.get(path) != new.get(path)}


def list_settings_events(change: SettingsChange, previous_config: PoolConfig, is_revert: bool = False) -> list[Event]:
    """The file's keys do not cover every stored field, and a request can change any."""
    lines = list_changes(previous_config, change.config)
    if previous_config.version == change.config.version:
        fields, named_paths = list_changed_fields(previous_config, change.config), list_setting_paths()
        lines += [f"{path} from {old} to {new}" for path, (old, new) in fields.items() if path not in named_paths]
    events = [Event(EventKind.SETTINGS_CHANGED, f"changed {line}") for line in lines]
    return events + describe_settings_change(change.previous, change.requested, is_revert)


def may_loosen_checks(previous: PoolConfig, config: PoolConfig) -> bool:
    """Return False only if ``config`` is known to admit no further delta, result or reader."""

    def is_stricter(name: str, old: Any, new: Any) -> bool:
        if name == "delta_access":
            return not config.has_open_deltas
        if name in _STRICTER_IF_HIGHER:
            return bool((new or 0) > (old or 0))
        return name in _STRICTER_IF_LOWER and None not in (old, new) and new < old

    return any(
        path.startswith(_GUARDED_FIELDS) and not is_stricter(path.rpartition(".")[2], *values)
        for path, values in list_changed_fields(previous, config).items()
    )
