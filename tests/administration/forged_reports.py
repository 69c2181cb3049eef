"""Histories that a dishonest coordinator could sign."""

import asyncio
from typing import Any

from msgspec.structs import replace

from coframe.formats import get_round_format
from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob
from coframe.protocol.encoding import Bytes, encode_message
from coframe.protocol.rounds import RoundReport, Verdict
from coframe.replay.bundle import Bundle
from coframe.replay.pool_history import PoolHistory
from coframe.replay.recomputation import Recomputer
from coframe.replay.verification import ReplaySummary, replay_history
from tests.node.node_keys import load_node_keys
from tests.support.blocking_pool import BlockingPool


class Forgery:
    """A coordinator that holds the pool's key and signs an altered report for one round."""

    def __init__(self, pool: BlockingPool, round_number: int) -> None:
        self.key = load_node_keys(pool.directory / "pool/node-0").signer
        self.bundle = Bundle(pool.directory / "bundle")
        self.result = self.bundle.results[round_number - 1].message
        self.report = self.bundle.read_report(self.result)
        self.blobs: dict[BlobRef, bytes] = {}

    def store_blob(self, data: bytes) -> BlobRef:
        blob = describe_blob(BlobKind.RECORD, 0, data)
        self.blobs[blob] = data
        return blob

    def change_record(self, **changes: Any) -> RoundReport:
        return replace(self.report, record=replace(self.report.record, **changes))

    def change_submission(self, index: int, **changes: Any) -> RoundReport:
        submissions = list(self.report.submissions)
        submissions[index] = replace(submissions[index], **changes)
        return replace(self.report, submissions=tuple(submissions))

    def change_measurements(self, **changes: Any) -> RoundReport:
        measurements = replace(self.report.submissions[0].verdict.measurements, **changes)
        return self.change_submission(0, verdict=Verdict(None, measurements))

    def replay_report(self, report: RoundReport, **result_changes: Any) -> ReplaySummary:
        return self.replay_history(self.sign_report(report, **result_changes))

    def sign_report(self, report: RoundReport, **result_changes: Any) -> PoolHistory:
        head = self.bundle.revisions[self.result.head_revision].message
        rules = get_round_format(self.result.version).records
        result = replace(rules.build_result(report, self.store_blob(encode_message(report)), head), **result_changes)
        results = (*self.bundle.results[: result.round_number - 1], self.key.sign_message(result))
        revisions = self.bundle.history.revisions[: result.head_revision + 1]
        return replace(self.bundle.history, revisions=revisions, results=results)

    def replay_history(self, history: PoolHistory) -> ReplaySummary:
        async def read_blob(blob: BlobRef) -> Bytes:
            return self.blobs[blob] if blob in self.blobs else self.bundle.read_blob(blob)

        with Recomputer(read_blob, 2) as recomputer:
            return asyncio.run(replay_history(recomputer, history))
