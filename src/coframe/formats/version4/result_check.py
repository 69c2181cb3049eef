"""The check of a round's result in format version 4. journal/version4-combining.md has the measured values."""

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.aggregation.assets import PoolAssets
from coframe.aggregation.interfaces import AppliedRevision, FinishedRevision, References
from coframe.formats.version2 import review
from coframe.formats.version2.result_check import ResultCheck
from coframe.formats.version3 import review as version3_review
from coframe.formats.version3.result_check import Version3ResultCheck
from coframe.model.data import Episodes
from coframe.protocol.gate_config import Q16_ONE, GateConfig, GateHistory, RoundMetrics
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import RoundRecord

STALE_BEST_REVISION_COUNT = 16


class Version4ResultCheck(Version3ResultCheck):
    def __init__(
        self, config: PoolConfig, assets: PoolAssets, record: RoundRecord, seed: bytes, references: References
    ) -> None:
        super().__init__(config, assets, record, seed, references)
        self._is_withheld = config.withheld is not UNSET

    def validate_revision(
        self, applied: AppliedRevision, total_weight: int, thread_count: int, is_base_approved: bool | UnsetType = UNSET
    ) -> FinishedRevision:
        """No site can overfit a revision to withheld episodes, so only a pool without them releases its best one.

        Even that pool publishes no regression that is worse than predicting no change.
        """
        finished = ResultCheck.validate_revision(self, applied, total_weight, thread_count)
        if self._is_withheld:
            return finished._replace(metrics=replace(finished.metrics, is_withheld=True))
        ratios = finished.metrics.ratios
        if finished.skip is not None and max(ratios.one_step, ratios.five_step) >= Q16_ONE:
            return finished
        return self._release_best(finished)

    def _count_independent_windows(self, episodes: Episodes) -> int | None:
        """The wide standard error prevents reverts for the noise of one recording, but hides slow overfitting.

        That noise does not last, so the narrow one applies after STALE_BEST_REVISION_COUNT without a new best revision.
        The ages leave out the revisions that an administrator's revert has discarded.
        """
        if self._record.get_base_age() - self._record.get_best_age() >= STALE_BEST_REVISION_COUNT:
            return None
        return super()._count_independent_windows(episodes)


def choose_remedy(limits: GateConfig, history: GateHistory, metrics: RoundMetrics) -> GateHistory:
    """With withheld episodes, revert after every regression, and count no reverts."""
    if metrics.is_withheld:
        return replace(review.choose_remedy(limits, history, metrics), revert_count=UNSET)
    return version3_review.choose_remedy(limits, history, metrics)
