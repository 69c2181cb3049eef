"""While ``$STALL_DIRECTORY`` has a file with a method's name, a node's calls of that method hang or fail."""

import asyncio
import os
from pathlib import Path

from coframe.node.rounds.evaluator import Evaluator
from coframe.node.rounds.opener import Opener
from coframe.node.state.ledger import Ledger


def inject_fault(owner: type, name: str, error: Exception | None = None) -> None:
    original = getattr(owner, name)

    async def call_method(*arguments, **options):
        if Path(os.environ["STALL_DIRECTORY"], name).exists():
            if error is not None:
                raise error
            await asyncio.Event().wait()
        return await original(*arguments, **options)

    setattr(owner, name, call_method)


inject_fault(Opener, "open_round")
inject_fault(Evaluator, "run")
inject_fault(Ledger, "end_round", OSError("the commit has failed"))
