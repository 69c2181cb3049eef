"""Checks the records with which a node would found a cluster against what the other nodes hold."""

import asyncio
import time
from collections import Counter
from collections.abc import Sequence

from coframe.node.etcd.extraction import REPLAY_TIMEOUT_S
from coframe.node.etcd.guard import Statuses
from coframe.node.etcd.log_store import StoredLog
from coframe.node.etcd.supervisor_calls import (
    EVIDENCE_METHOD,
    EvidenceReply,
    EvidenceRequest,
    LogSummary,
    call_supervisor,
)
from coframe.node.etcd.supervisor_state import SupervisorState
from coframe.protocol.errors import CoframeError, IntegrityError

MINORITY_TIMEOUT_S = 10.0  # In addition to the time that the majority has taken.


async def fetch_evidence(state: SupervisorState, statuses: Statuses, own_log: StoredLog) -> dict[int, EvidenceReply]:
    """Return the replies by node index, this node's own without a summary. A slow minority's are left out."""
    request, own_index = EvidenceRequest(own_log.epoch, own_log.position), state.settings.node_index

    async def fetch_reply(index: int) -> EvidenceReply | None:
        if index == own_index:
            return EvidenceReply(None)
        url = state.get_supervisor_url(index)
        return await call_supervisor(url, state.ssl_context, EVIDENCE_METHOD, EvidenceReply, request, REPLAY_TIMEOUT_S)

    tasks = {index: asyncio.create_task(fetch_reply(index)) for index, item in enumerate(statuses) if item is not None}

    def collect_replies() -> dict[int, EvidenceReply]:
        return {index: reply for index, task in tasks.items() if task.done() and (reply := task.result()) is not None}

    started_at, pending = time.monotonic(), set(tasks.values())
    try:
        while pending and len(collect_replies()) <= len(statuses) // 2:
            _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        if pending:
            await asyncio.wait(pending, timeout=MINORITY_TIMEOUT_S + time.monotonic() - started_at)
        return collect_replies()
    finally:
        for task in tasks.values():
            task.cancel()


def check_agreement(own: LogSummary, others: Sequence[LogSummary]) -> None:
    """Logs of one position must have the same records. Raises ``IntegrityError`` if the ``own`` ones are wrong.

    The more common records are right, or else those of more writes: a damaged member fails comparisons.
    """
    counts = Counter(summary.digest for summary in (own, *others))
    ranks = [(counts[summary.digest], summary.revision) for summary in others if summary.digest != own.digest]
    if ranks and max(ranks) > (counts[own.digest], own.revision):
        raise IntegrityError("its records differ from those of other nodes' logs that end with the same entry")
    if ranks and max(ranks) == (counts[own.digest], own.revision):
        raise CoframeError(
            "the nodes' logs end with the same entry but have different records, and none has a majority; "
            "delete data/etcd on the node whose disk is damaged, or restore a backup"
        )
