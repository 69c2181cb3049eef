"""Which refusals change a standing in a pool of several regions."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from coframe.node.rounds.offenses import mark_unconfirmed_refusals
from coframe.node.state.ledger import Slot, list_submissions
from coframe.protocol.errors import Reason
from coframe.protocol.members import Roster
from coframe.protocol.rounds import ZERO_DIGEST, Commitment, Refusal, Verdict
from tests.protocol.test_answer_signatures import ANSWER, FIRST_KEY, POOL, SECOND_KEY, sign_answer, sign_rotation


@pytest.mark.parametrize("is_rotated", [False, True])
async def test_answer_with_a_key_outside_the_roster_is_confirmed_only_after_a_rotation(is_rotated):
    """Otherwise a forger could avoid its offense by rotating its key during the audit."""
    commitment = FIRST_KEY.sign_message(Commitment(7, ZERO_DIGEST, 0, "north", ZERO_DIGEST, 1, ZERO_DIGEST))
    verdict, signatures = Verdict(Refusal(Reason.AUDIT_FAILED, "forged")), (sign_answer(SECOND_KEY),)
    slot = Slot(commitment, 0, answers=(ANSWER,), verdict=verdict, answer_signatures=signatures)
    requests = [sign_rotation(FIRST_KEY, SECOND_KEY)] if is_rotated else []
    runtime = SimpleNamespace(identity=SimpleNamespace(pool_id=POOL))
    ledger = SimpleNamespace(list_stored_requests=AsyncMock(return_value=requests))
    roster = Roster({"north": FIRST_KEY.public_key})
    (submission,) = await mark_unconfirmed_refusals(runtime, ledger, roster, {"north": slot}, list_submissions([slot]))
    assert bool(submission.is_unconfirmed) == (not is_rotated)
