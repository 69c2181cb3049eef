"""The identity of a pool and of its members."""

import unicodedata
from collections.abc import Iterable, Mapping
from enum import StrEnum
from typing import Annotated, Literal

import msgspec
from msgspec import UNSET, UnsetType

from coframe.protocol.encoding import Count, Digest, Message, PositiveCount, derive_bytes, encode_message

MemberName = Annotated[str, msgspec.Meta(min_length=1, max_length=128, pattern=r"^[^\x00-\x1f\x7f-\x9f]+\Z")]
Salt = Annotated[str, msgspec.Meta(min_length=64)]
"""32 secret bytes in hexadecimal, so that nobody can confirm a guess of a blob from its hash, and then padding."""

MAX_ORGANIZATION_SITE_COUNT = 256  # Each site's weight is at least 1, of the organization's 256.
_JOINERS = "\u200c\u200d"  # Persian and Indic spellings need them.


def find_name_defect(name: str) -> str | None:
    """Describe a character that could make ``name`` display as another name. Only new names are checked."""
    for character in name:
        if unicodedata.category(character) in ("Cf", "Zl", "Zp") and character not in _JOINERS:
            return f"the name {name!a} contains the invisible character U+{ord(character):04X}; remove it"
    return None


class Role(StrEnum):
    """Roles on the public API. Nodes authenticate to each other on separate ports."""

    ADMINISTRATOR = "administrator"
    SITE = "site"
    AUDITOR = "auditor"
    VIEWER = "viewer"  # Reads the status and the metrics, without anything about one site.


READER_ROLES = frozenset({Role.ADMINISTRATOR, Role.AUDITOR})  # They read every site's deltas and verdicts.


class PoolIdentity(Message, frozen=True):
    """What a client needs to reach a pool and to verify its replies."""

    pool_id: Digest = msgspec.field(name="public_key")
    node_urls: tuple[str, ...]
    ca_certificate: str | None  # PEM; None if the pool runs without TLS.
    version: Literal[1] = 1
    root_fingerprint: Digest | UnsetType = UNSET  # Of a root that the pool's trust chain must contain.
    key_set_number: PositiveCount | UnsetType = UNSET  # The oldest key set of that root that the client accepts.


class KeyChange(Message, frozen=True):
    """When a member's key or invitation was last replaced."""

    time_ms: Count = 0  # Unix time, raised if necessary so that it increases with each change of one member.
    round_number: Count = 0  # The newest round that had opened.


class Member(Message, frozen=True):
    name: MemberName
    role: Role = Role.SITE
    public_key: Digest | None = None  # None until the invitation is redeemed.
    invitation_hash: Digest | None = None  # See ``JoinRequest.verify_invitation``.
    is_revoked: bool = False
    reinstated_round: Count = 0  # A suspension for an offense up to and including this round is lifted.
    version: Literal[1] = 1
    key_change: KeyChange | UnsetType = UNSET  # Releases 0.2.0 to 0.4.0 stored it. Nothing reads it.
    organization: MemberName | UnsetType = UNSET  # UNSET stands for ``name``.

    @property
    def organization_key(self) -> str:
        """Equal for the members of one organization."""
        return (self.organization or self.name).casefold()

    @property
    def is_reader(self) -> bool:
        """True from the invitation on."""
        return self.role in READER_ROLES and not self.is_revoked

    @property
    def is_active_site(self) -> bool:
        return self.role == Role.SITE and self.public_key is not None and not self.is_revoked

    @property
    def is_active_administrator(self) -> bool:
        return self.role == Role.ADMINISTRATOR and self.public_key is not None and not self.is_revoked


def has_enrollment(current: Member | None, requested: Member) -> bool:
    """Return whether ``current`` stems from the enrollment ``requested``. An invitation is never issued twice."""
    if current is None or current.invitation_hash != requested.invitation_hash:
        return False
    states = [(member.public_key, member.role, member.is_revoked) for member in (current, requested)]
    return requested.invitation_hash is not None or states[0] == states[1]


def hash_replaced_members(current: Mapping[str, Member], requested: Iterable[Member]) -> str:
    """Hash what administrators set in the records that ``requested`` replaces. A member can change its own key."""
    replaced = [
        current[new.name] for new in requested if new.name in current and not has_enrollment(current[new.name], new)
    ]
    states = [(member.name, member.role, member.invitation_hash, member.is_revoked) for member in replaced]
    return derive_bytes("replaced members", encode_message(states)).hex()


class Affiliation(Message, frozen=True):
    """The organization of a site that shares it with other sites on a round's roster."""

    label: Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{16}\Z")]  # A keyed hash of its name.
    site_count: PositiveCount  # On the roster.


Affiliations = dict[MemberName, Affiliation]


class Roster(Message, frozen=True):
    """The sites that may submit in a round."""

    public_keys: dict[MemberName, Digest]
    version: Literal[1, 3] = 1
    salt: Salt | UnsetType = UNSET  # Version 3.
    affiliations: Affiliations | UnsetType = UNSET  # In rounds of version 5. UNSET if it would be empty.

    @property
    def organization_count(self) -> int:
        affiliations = self.affiliations or {}
        return len(self.public_keys) - len(affiliations) + len({entry.label for entry in affiliations.values()})


class Standing(Message, frozen=True):
    """The audit history of a site that has failed an audit or left one unanswered."""

    suspension_count: Count = 0
    abandoned_count: Count = 0
    last_offense_round: Count = 0
    suspended_until_round: Count = 0  # The last round that the site may not join.
    # Version 4. The round from which the site's whole allowance of ``round_timeout`` verdicts is available again.
    timeouts_expire_round: PositiveCount | UnsetType = UNSET
    # Version 6. The round whose audit the site owes, and the first four fields before that timeout, if it is charged.
    timeout_round: PositiveCount | UnsetType = UNSET
    previous: tuple[Count, Count, Count, Count] | UnsetType = UNSET
