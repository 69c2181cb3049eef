from pathlib import Path

from tests.support.blocking_pool import start_pool
from tests.support.definitions import create_definition


def test_growth_of_the_genesis_is_no_conversion(tmp_path: Path) -> None:
    """The header of a genesis has version 1 in a pool of any version."""
    definition = create_definition(local_steps=20, quorum=1)
    with start_pool(tmp_path, definition) as pool:
        pool.add_site("north")
        pool.run_command("grow-model", f"--set=model.hidden_width={2 * definition.config.model.hidden_width}")
        assert pool.run_round().record.base_weights.round_number == 1
        assert not pool.run_json_command("explain", 1)["summary"]["is_converted"]
        assert not pool.run_json_command("status")["last_ended_round"]["is_converted"]
