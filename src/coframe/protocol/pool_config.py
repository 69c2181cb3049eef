"""The pool configuration that each round record names."""

from typing import Annotated, Any, Literal

from msgspec import UNSET, Meta, UnsetType
from msgspec.structs import force_setattr

from coframe.protocol.audit_policy import convert_audit_policy
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Count, Message, PositiveCount, RoundVersion
from coframe.protocol.gate_config import GateConfig
from coframe.protocol.model_config import ModelConfig, Recipe

DeltaAccess = Literal["restricted", "open"]
CONFIG_LAYOUT_VERSION = 3  # From this format version on, an upgrade changes only ``PoolConfig.version``.
DEFAULT_QUORUM = 3
DEFAULT_QUORUM_PERCENT = 50  # See journal/default-quorum.md.


def has_same_config_layout(version: int, other_version: int) -> bool:
    """Return whether an upgrade between the two format versions keeps every setting, the assets and the momentum."""
    return min(version, CONFIG_LAYOUT_VERSION) == min(other_version, CONFIG_LAYOUT_VERSION)


class RoundPolicy(Message, frozen=True):
    """When rounds open and close. The round's format shortens what does not fit the interval."""

    quorum: PositiveCount
    interval_ms: Count = 900_000  # 0 opens each round as soon as the previous one has ended.
    deadline_ms: PositiveCount = 780_000
    extension_ms: Count = 30_000
    challenge_timeout_ms: PositiveCount = 60_000
    quorum_percent: Annotated[int, Meta(ge=1, le=100)] | UnsetType = UNSET  # Version 3. Of the roster's organizations.

    def compute_quorum(self, organization_count: int) -> int:
        return max(self.quorum, organization_count * (self.quorum_percent or 0) // 100)


class PoolConfig(Message, frozen=True):
    model: ModelConfig
    recipe: Recipe
    audit: Any  # AUDIT_POLICY_TYPES[version]. msgspec decodes no union of untagged types.
    gates: GateConfig
    rounds: RoundPolicy
    assets: BlobRef  # The stem, the probes and the public validation episodes.
    version: RoundVersion = 1  # Also the version of the records, reports and results of its rounds.
    delta_access: DeltaAccess | UnsetType = UNSET  # Version 2. UNSET means "restricted".
    # Version 3. The episodes that choose the best revision, which no site may read. If UNSET, the public ones do.
    withheld: BlobRef | UnsetType = UNSET
    earlier_models: tuple[ModelConfig, ...] | UnsetType = UNSET  # Version 5. The model before each growth, in order.

    def __post_init__(self) -> None:
        force_setattr(self, "audit", convert_audit_policy(self.audit, self.version))

    def list_blobs(self) -> list[BlobRef]:
        return [self.assets] if self.withheld is UNSET else [self.assets, self.withheld]

    @property
    def validation_digest(self) -> str:
        """Identifies the episodes on which a round's result is checked."""
        return (self.withheld or self.assets).digest

    @property
    def has_open_deltas(self) -> bool:
        """Whether every member may read other sites' payloads and audit answers."""
        return self.delta_access == "open"
