"""Neither a recovery nor an opening takes a failed read, or an absent volume, for the loss of a blob."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from coframe.node.recovery import chain_plan
from coframe.node.recovery.chain_plan import ChainPlanner
from coframe.node.rounds import carryover_check
from coframe.protocol.errors import Reason, RefusalError, UnavailableError
from coframe.storage.blobs.fetching import AbsentFromMajorityError
from tests.release.vectors import REVISION_4

ABSENT = RefusalError(Reason.NOT_FOUND, "no node has the blob")


@pytest.mark.parametrize(
    ("error", "is_accepted"), [(ABSENT, True), (AbsentFromMajorityError(""), True), (UnavailableError(""), False)]
)
async def test_report_may_lower_the_best_revision_only_if_its_weights_are_absent(monkeypatch, error, is_accepted):
    claim = SimpleNamespace(round_number=9, report="signed", best_revision=7, content_hash="same")
    written = Mock(build_claim=lambda _: SimpleNamespace(best_revision=1, content_hash="same"))
    monkeypatch.setattr(carryover_check, "_select_claim", lambda *_: claim)
    monkeypatch.setattr(carryover_check, "RoundCarryover", Mock(from_report=lambda _: written))
    monkeypatch.setattr(carryover_check, "_has_inputs_of_record", lambda *_: True)
    state = Mock(ended_round_number=10, round_number=10, head=Mock(round_number=9), record=None)
    runtime = Mock(blobs=AsyncMock(get=AsyncMock(side_effect=error)))
    check = carryover_check.check_carryover(runtime, AsyncMock(), state, None, None, False)
    if is_accepted:
        await check
    else:
        with pytest.raises(UnavailableError):
            await check


async def test_recovery_does_not_give_up_weights_whose_read_fails():
    blobs = AsyncMock(get=AsyncMock(side_effect=UnavailableError("1 of 3 nodes answered")))
    with pytest.raises(UnavailableError):
        await chain_plan._WeightFinder(blobs, [], 0, set())._has_weights(REVISION_4)


@pytest.mark.parametrize("has_volume", [False, True])
async def test_recovery_discards_no_round_while_only_the_archive_has_blobs(has_volume):
    """The archive has two reports, and no blob of round 0. A volume from before round 3 has the genesis."""

    def read_blob(blob):
        if blob == "report 3" or (blob == "genesis" and not has_volume):
            raise ABSENT
        return Mock(revision=None)

    results = [Mock(report=f"report {number}") for number in (1, 2, 3)]
    ledger = AsyncMock(get_result=AsyncMock(return_value=results[0]))
    ledger.get_revision.return_value.weights = "genesis"
    records = AsyncMock(read_message=AsyncMock(side_effect=lambda blob, _: read_blob(blob)))
    planner = ChainPlanner(None, AsyncMock(get=AsyncMock(side_effect=read_blob)), ledger, records)
    state = Mock(phase="ended", head=Mock(weights="weights"), result=results[-1], ended_round_number=3)
    assert await planner._lacks_newest_blobs(state, None) == has_volume
    if has_volume:
        assert await planner._select_usable_results(results) == results[:2]
    else:
        with pytest.raises(RefusalError, match="mount the blob volumes"):
            await planner._select_usable_results(results)
