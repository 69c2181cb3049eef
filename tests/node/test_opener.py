"""An attempt to open a round stores its roster and its proof only once another region has signed the record."""

from unittest.mock import AsyncMock, Mock

import pytest

from coframe.node.rounds import opener
from coframe.node.rounds.opening_inputs import OpeningInputs
from coframe.node.state.ledger import RoundState
from coframe.protocol.api import PoolSettings
from coframe.protocol.errors import UnavailableError
from tests.release.vectors import GENESIS


async def test_attempt_without_a_second_signature_stores_no_blob(monkeypatch):
    settings, records, builder = PoolSettings(GENESIS.config), AsyncMock(), AsyncMock()
    records.get_latest_report.return_value = None
    builder.inputs.read_inputs.return_value = OpeningInputs(settings, [], {}, proof=b"proof")
    instance = opener.Opener(Mock(), AsyncMock(), Mock(), records, builder, Mock(), Mock(), Mock())
    instance._settings = settings
    monkeypatch.setattr(opener, "describe_damage", AsyncMock(return_value=None))
    monkeypatch.setattr(instance, "_gather_signatures", AsyncMock(side_effect=UnavailableError("no region signed")))
    with pytest.raises(UnavailableError, match="no region signed"):
        await instance.open_round(RoundState("ended", GENESIS))
    records.store_bytes.assert_not_called()
    records.store_message.assert_not_called()
