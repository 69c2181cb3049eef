"""The one process of a node that repairs, scrubs, archives and collects its blobs."""

import sys
from functools import partial
from pathlib import Path

from coframe.node.runtime import open_runtime
from coframe.node.state.ledger import Ledger
from coframe.node.workers.worker import run_worker
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import decode_message
from coframe.protocol.errors import RefusalError
from coframe.protocol.rounds import RoundReport
from coframe.storage.blobs import BlobStore
from coframe.storage.blobs.maintenance import Maintenance, PoolProgress, UnreadableReportError


class LedgerCatalog:
    """Tells maintenance which rounds have ended, and which blobs they still need."""

    def __init__(self, ledger: Ledger, blobs: BlobStore) -> None:
        self._ledger = ledger
        self._blobs = blobs

    async def get_progress(self) -> PoolProgress:
        state = await self._ledger.get_state()
        blobs_in_use = {state.head.weights, state.head.update}
        if state.record is not None:
            blobs_in_use |= {state.record.base_weights, state.record.best_weights}
        return PoolProgress(
            state.round_number, state.ended_round_number, state.phase == "closed", frozenset(filter(None, blobs_in_use))
        )

    async def list_round_blobs(self, round_number: int) -> set[BlobRef]:
        report_blob = (await self._ledger.get_result(round_number)).report
        try:
            content = await self._blobs.get(report_blob)
        except RefusalError as error:
            raise UnreadableReportError(report_blob, error) from error
        return {report_blob, *decode_message(content, RoundReport).list_blobs()}


async def run_maintenance_worker(node_directory: Path) -> None:
    async with open_runtime(node_directory) as runtime:
        await Maintenance(runtime.blobs, LedgerCatalog(Ledger(runtime.metadata), runtime.blobs)).run()


if __name__ == "__main__":
    run_worker(partial(run_maintenance_worker, Path(sys.argv[1])))
