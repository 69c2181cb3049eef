"""The check of a round's result in format version 3."""

from msgspec import UNSET, UnsetType

from coframe.aggregation.interfaces import AppliedRevision, FinishedRevision
from coframe.aggregation.validation import HORIZON
from coframe.formats.version2.result_check import ResultCheck
from coframe.model.data import Episodes
from coframe.protocol.errors import Reason
from coframe.protocol.gate_config import GateHistory
from coframe.protocol.rounds import Refusal

MAX_REVERT_COUNT = 8


def is_best_released(history: GateHistory) -> bool:
    """Return whether the best revision has lost its status, so that the round's result replaces it in any case.

    A site that knows the validation episodes can overfit one revision to them, which no honest round can then match.
    """
    return (history.revert_count or 0) >= MAX_REVERT_COUNT


class Version3ResultCheck(ResultCheck):
    def validate_revision(
        self, applied: AppliedRevision, total_weight: int, thread_count: int, is_base_approved: bool | UnsetType = UNSET
    ) -> FinishedRevision:
        return self._release_best(super().validate_revision(applied, total_weight, thread_count))

    def _release_best(self, finished: FinishedRevision) -> FinishedRevision:
        return (
            finished._replace(skip=None, is_new_best=True) if is_best_released(self._record.get_history()) else finished
        )

    def _count_independent_windows(self, episodes: Episodes) -> int | None:
        """A model step spans ``frame_stride`` frames, so that many consecutive windows are nearly equal.

        Without this bound, the noise of one short recording reverts honest results; see journal/small-pools.md.
        """
        window_count: int = episodes.episode_count * (episodes.action_features.shape[1] - HORIZON + 1)
        return max(1, window_count // self._assets.stem.frame_stride)

    def _check_regression(self, increases: list[int]) -> Refusal | None:
        """Every site reads the message, so it gives no figure of the withheld episodes."""
        if super()._check_regression(increases) is None:
            return None
        message = f"the result is worse than revision {self._record.best_revision} by more than gates.regression_limit"
        return Refusal(Reason.REGRESSION, message)
