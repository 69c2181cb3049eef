import pytest

from coframe.protocol.errors import CoframeError
from coframe.protocol.model_config import MAX_DEPTH, MAX_WIDTH, Architecture, ModelConfig, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation import genesis


def test_network_that_does_not_fit_in_memory_is_refused_with_its_size(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(genesis, "get_available_memory", lambda: 8 * 10**9)
    model = ModelConfig(MAX_WIDTH, MAX_WIDTH, MAX_WIDTH, Architecture(MAX_DEPTH, MAX_DEPTH, MAX_DEPTH))
    with pytest.raises(CoframeError, match=r"the model has 1,6\d\d,\d+,\d+ weights.*8\.0 GB are available"):
        genesis.create_pool_definition(model, Recipe(), RoundPolicy(quorum=1), 1)
