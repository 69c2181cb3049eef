"""The one process of a node that repairs, scrubs, archives and collects its blobs."""

import sys
from contextlib import suppress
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
from coframe.storage.metadata import MetadataStore

RETENTION_PREFIX = "nodes/retention/"  # By node index, in decimal; absent for 0.


class LedgerCatalog:
    """Tells maintenance which rounds have ended, and which blobs they still need."""

    def __init__(self, metadata: MetadataStore, blobs: BlobStore) -> None:
        self._metadata = metadata
        self._ledger = Ledger(metadata)
        self._blobs = blobs

    async def _exchange_retention(self) -> int:
        """Publish this node's ``retention_round_count``, and return the longest of all nodes. Unknown is unlimited."""
        peers, values = self._blobs.peers, await self._metadata.get_prefix(RETENTION_PREFIX)
        key, value = f"{RETENTION_PREFIX}{peers.node_index}", b"%d" % self._blobs.options.retention_round_count
        if values.get(key, b"0") != value:
            with suppress(RefusalError):  # A pool whose metadata is full still needs its repair.
                await self._metadata.transact({key: values.get(key)}, {key: value})
        values[key] = value
        counts = [int(values.get(f"{RETENTION_PREFIX}{index}", 0)) for index in range(peers.node_count)]
        return max(counts) if all(counts) else 0

    async def get_progress(self) -> PoolProgress:
        state = await self._ledger.get_state()
        blobs_in_use = {state.head.weights, state.head.update}
        if state.record is not None:
            blobs_in_use |= {state.record.base_weights, state.record.best_weights}
        return PoolProgress(
            state.round_number,
            state.ended_round_number,
            state.phase == "closed",
            frozenset(filter(None, blobs_in_use)),
            await self._exchange_retention(),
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
        await Maintenance(runtime.blobs, LedgerCatalog(runtime.metadata, runtime.blobs)).run()


if __name__ == "__main__":
    run_worker(partial(run_maintenance_worker, Path(sys.argv[1])))
