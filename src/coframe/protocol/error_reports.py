"""A site's statement of the model's error on its held-out episodes. No verdict, weight or revision depends on it."""

from typing import Annotated, Literal

from msgspec import UNSET, Meta, UnsetType

from coframe.protocol.encoding import Count, Digest, HashedMessage, Message
from coframe.protocol.gate_config import Q16_ONE
from coframe.protocol.members import MemberName

ERROR_REPORT_PATH = "/v1/error-report"
ERROR_REPORTS_PATH = "/v1/status/error-reports"
MAX_SCORE_COUNT = 8
MAX_REPORT_SIZE = 3072

Ratio = Annotated[int, Meta(ge=0, le=1000 * Q16_ONE)]  # Q16: the error over that of predicting no change.


class HeldOutScore(Message, frozen=True):
    revision: Count
    one_step: Ratio  # Of the revision as it is published.
    five_step: Ratio
    training: Ratio  # The 1-step ratio on the site's training episodes, which are more.
    public: Ratio  # The 1-step ratio on the pool's public episodes.
    rotated: Ratio | None = None  # The 1-step ratio with the site's action rotation, if it uses one.

    @property
    def effective(self) -> int:
        """The 1-step ratio of what the site exports."""
        return self.one_step if self.rotated is None else self.rotated


class ModelLimits(Message, frozen=True):
    """The settings of ``site.toml`` that decide whether a site accepts a larger model."""

    allow_any_network: bool
    max_disk_mb: Count
    gradient_cells_per_step: Count
    moments: Count
    weight_strips: Count
    answer_bytes: Count


class ErrorReport(HashedMessage, frozen=True):
    """Signed by ``public_key``. All scores come from one sample. They are the newest ones, and the best."""

    hash_domain = "ErrorReport"

    pool: Digest
    site: MemberName
    public_key: Digest
    scores: Annotated[tuple[HeldOutScore, ...], Meta(min_length=1, max_length=MAX_SCORE_COUNT)]
    version: Literal[1] = 1
    limits: ModelLimits | UnsetType = UNSET  # From release 0.5.0 on.

    def __post_init__(self) -> None:
        if (revisions := [score.revision for score in self.scores]) != sorted(set(revisions)):
            raise ValueError(f"the scores have the revisions {revisions}, expected ascending numbers")

    @property
    def newest_revision(self) -> int:
        return self.scores[-1].revision
