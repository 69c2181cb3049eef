"""The exact effect of each accepted delta: the round's revision, recomputed without it."""

from typing import Literal

from coframe.concurrency.tasks import map_concurrently
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import CoframeError
from coframe.protocol.rounds import RoundReport, Submission, select_accepted
from coframe.replay.explanation import average_ratios
from coframe.replay.pool_history import ProgressCallback
from coframe.replay.recomputation import Recomputer


async def measure_removal_effects(
    recomputer: Recomputer, report: RoundReport, on_progress: ProgressCallback | None = None
) -> dict[str, float]:
    """Return, by site, the validation error with its delta minus the error without it. Reads each payload twice."""
    if report.metrics is None:
        raise CoframeError(f"round {report.record.round_number} combined no deltas, so there is nothing to recompute")
    accepted = select_accepted(report.submissions)
    computation = await recomputer.start_round(report.get_private_record(), report.secret)
    computation = await recomputer.sum_fills(computation, report)

    async def accumulate_payload(submission: Submission, payload: Bytes, sign: Literal[1, -1]) -> None:
        if (measurements := submission.verdict.measurements) is not None:
            context, partial_sum, _ = computation
            await recomputer.run_in_thread(
                lambda: context.add_delta(submission.commitment.message, payload, measurements, partial_sum, sign)
            )

    async def add_submission(submission: Submission) -> None:
        await accumulate_payload(submission, await recomputer.read_blob(submission.commitment.message.payload), 1)

    await map_concurrently(add_submission, accepted, recomputer.get_concurrency(report.record))
    effects: dict[str, float] = {}
    for index, submission in enumerate(accepted):
        commitment = submission.commitment.message
        payload = await recomputer.read_blob(commitment.payload)
        await accumulate_payload(submission, payload, -1)
        _, without = await recomputer.combine_deltas(computation, accepted[:index] + accepted[index + 1 :])
        await accumulate_payload(submission, payload, 1)
        effects[commitment.participant] = average_ratios(report.metrics.ratios) - average_ratios(without.metrics.ratios)
        if on_progress is not None:
            on_progress(index + 1, len(accepted))
    return effects
