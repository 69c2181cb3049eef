"""Everything that depends on the format version of a round."""

from collections.abc import Callable
from dataclasses import dataclass, field

from coframe.aggregation.rules import CombiningRules
from coframe.audit.scheme import AuditScheme
from coframe.audit.transcript import AuditBounds
from coframe.protocol.encoding import OLDEST_TRAINABLE_VERSION, RoundVersion
from coframe.protocol.errors import CoframeError
from coframe.protocol.pool_config import DEFAULT_QUORUM, PoolConfig, RoundPolicy
from coframe.protocol.record_rules import RecordRules
from coframe.protocol.releases import RELEASE


@dataclass(frozen=True, kw_only=True)
class RoundFormat:
    version: RoundVersion
    check_config: Callable[[PoolConfig], None]  # Raises ``ConfigError`` for a setting of another version.
    audit: AuditScheme
    combining: CombiningRules
    records: RecordRules
    allows_encoder: bool = False  # Whether the stem may have a pretrained encoder.
    default_round_policy: RoundPolicy = field(default_factory=lambda: RoundPolicy(DEFAULT_QUORUM))

    @property
    def is_trainable(self) -> bool:
        """Whether rounds of this version open. Those of earlier versions only replay."""
        return self.version >= OLDEST_TRAINABLE_VERSION

    def describe_required_upgrade(self) -> str:
        return (
            f"the pool has format version {self.version}, which release {RELEASE} verifies but does not train; "
            "its administrator must run `coframe pool upgrade`"
        )

    def require_training(self) -> None:
        """Raise ``CoframeError`` unless this release can train a round of this version."""
        if not self.is_trainable:
            raise CoframeError(self.describe_required_upgrade())

    def get_payload_size(self, config: PoolConfig) -> int:
        """Return the size of an exact payload, or the limit on the size of a compact one."""
        return self.combining.get_payload_size(config.model, config.recipe)

    def compute_audit_bounds(self, config: PoolConfig) -> AuditBounds:
        return self.audit.compute_bounds(config.model, config.recipe, config.audit)

    def get_answer_size_limits(self, config: PoolConfig) -> tuple[int, ...]:
        """Return the limit on the size of each audit answer."""
        return self.compute_audit_bounds(config).answer_sizes
