"""Rechecks the verdicts that a round had before its abort. The abort may follow the loss of any of its blobs."""

from coframe.protocol.blobs import BlobRef
from coframe.protocol.errors import IntegrityError, RefusalError
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import RoundReport
from coframe.replay.bundle import MISSING_INPUT_REASONS
from coframe.replay.history_checks import is_blob_missing
from coframe.replay.pool_history import list_decided_submissions, list_verdict_inputs
from coframe.replay.recomputation import Recomputer
from coframe.replay.round_replay import recompute_verdicts


async def _is_blob_readable(recomputer: Recomputer, blob: BlobRef) -> bool:
    try:
        await recomputer.read_blob(blob)
    except (IntegrityError, RefusalError) as error:
        if not any(is_blob_missing(error, reason) for reason in MISSING_INPUT_REASONS):
            raise
        return False
    return True


async def recompute_aborted_round(recomputer: Recomputer, report: RoundReport) -> bool:
    """Return False if a verdict's input is missing. Raises ``IntegrityError`` with the first difference."""
    if not (submissions := list_decided_submissions(report)):
        return True
    config = await recomputer.read_message(report.record.config, PoolConfig)
    if not all([await _is_blob_readable(recomputer, blob) for blob in list_verdict_inputs(report, config)]):
        return False
    computation = await recomputer.start_round(report.get_private_record(), report.secret, is_for_verdicts=True)
    await recompute_verdicts(recomputer, computation, submissions)
    return True
