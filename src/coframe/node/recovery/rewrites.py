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

    A worker that has served has cached slots, sums and results. So any recovery ends it, unless no round was in
    progress and the stored state is still the one that it served.
    """
    log, first = ledger.log, ledger.log.state
    epoch, served, served_state = first.mode.epoch, None, view.state
    while log.state.rewrite_count == first.rewrite_count:
        mode = log.state.mode
        # The first appointment also changes the epoch. Only a recovery changes the plan.
        has_recovered = served is not None and not (isinstance(mode, Serving) and mode.plan == served.plan)
        if has_recovered and served_state.phase != "ended":
            break
        if has_recovered or mode.epoch != epoch:
            known = view.state
            try:
                stored = await ledger.get_state()
            except CoframeError:
                await asyncio.sleep(HEARTBEAT_INTERVAL_S)
                continue
            # A lower position shows that this process has outlived a return to older disks.
            if stored.position < known.position or (has_recovered and stored != served_state):
                break
            epoch, served = mode.epoch, None
        else:
            served, served_state = mode if isinstance(mode, Serving) else None, view.state
            await log.changes.wait_for_change(FAILOVER_S)
    raise RewriteError("a recovery can replace records that this worker has cached")
