"""Placeholder reports for the rounds that the adopted log has and the nodes' disks lack."""

from collections.abc import Iterable

from msgspec.structs import replace

from coframe.formats import get_round_format
from coframe.node.recovery.chain_plan import ChainChanges, find_head_after
from coframe.node.state.ledger import RESULT_PREFIX, format_numbered_key
from coframe.node.state.records import Records
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import encode_message, hash_message
from coframe.protocol.errors import Reason
from coframe.protocol.gate_config import RoundReview
from coframe.protocol.members import Roster
from coframe.protocol.rounds import ZERO_DIGEST, Refusal, RoundRecord, RoundReport, RoundResult


def build_result_records(results: Iterable[RoundResult]) -> dict[str, bytes]:
    return {format_numbered_key(RESULT_PREFIX, result.round_number): encode_message(result) for result in results}


async def build_placeholder_report(records: Records, changes: ChainChanges, pool: str, config: BlobRef) -> RoundReport:
    """It carries the standings, the best revision and the gates' history on, and names only blobs that exist."""
    head, base, carryover = changes.state.head, changes.base, changes.carryover
    record = RoundRecord(
        pool=pool,
        round_number=changes.lost_rounds[-1],
        parent_revision=head.number,
        parent_hash=hash_message(head),
        base_revision=base.number,
        base_weights=base.weights,
        best_revision=base.number,
        best_weights=base.weights,
        config=config,
        roster=await records.store_message(Roster({})),
        quorum=1,
        deadline_ms=1,
        secret_hash=ZERO_DIGEST,
    )
    skip = Refusal(
        Reason.ROUND_LOST, f"the pool was restored from a backup or disks of round {changes.kept_round_count}"
    )
    report = RoundReport(record, ZERO_DIGEST, (), None, skip, None, carryover.best_revision, carryover.standings)
    if carryover.format_version is None:
        return report
    report = replace(report, version=carryover.format_version, review=RoundReview({}, carryover.history))
    return get_round_format(carryover.format_version).records.complete_report(report, {})


async def store_lost_round(
    records: Records, changes: ChainChanges, report: RoundReport, round_number: int
) -> RoundResult:
    head, record = find_head_after(changes.chain, round_number), replace(report.record, round_number=round_number)
    if head.round_number == round_number and head.number in changes.recovered_numbers:
        # Collection deletes what the report of its round does not name.
        number, weights = head.number, head.weights
        record = replace(record, base_revision=number, base_weights=weights, best_revision=number, best_weights=weights)
    blob = await records.store_message(replace(report, record=record), round_number)
    return RoundResult(round_number, blob, head.number, hash_message(head), report.skip)
