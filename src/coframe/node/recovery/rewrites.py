"""Ends a worker whose caches a recovery has invalidated."""

import asyncio

from coframe.concurrency.timing import FAILOVER_S, HEARTBEAT_INTERVAL_S
from coframe.node.recovery.mode import Serving
from coframe.node.state.ledger import Ledger
from coframe.node.state.round_view import RoundView
from coframe.protocol.errors import CoframeError


class RewriteError(CoframeError):
    """A recovery has replaced records that the worker has cached."""


async def raise_after_rewrite(ledger: Ledger, view: RoundView) -> None:
    """End the worker once a recovery can replace records that it treats as immutable. The supervisor restarts it.

    A worker that has served has cached slots, sums and results, so any recovery ends it.
    """
    log, first = ledger.log, ledger.log.state
    epoch, served = first.mode.epoch, None
    while log.state.rewrite_count == first.rewrite_count:
        mode = log.state.mode
        # The first appointment also changes the epoch. Only a recovery changes the plan.
        if served is not None and not (isinstance(mode, Serving) and mode.plan == served.plan):
            break
        served = mode if isinstance(mode, Serving) else None
        if mode.epoch != epoch:
            known, checked_epoch = view.state, log.state.mode.epoch
            try:
                stored = await ledger.get_state()
            except CoframeError:
                await asyncio.sleep(HEARTBEAT_INTERVAL_S)
                continue
            if stored.position < known.position:  # This process has outlived a return to older disks.
                break
            epoch = checked_epoch
        else:
            await log.changes.wait_for_change(FAILOVER_S)
    raise RewriteError("a recovery can replace records that this worker has cached")
