"""The test vectors in the documentation, and the example configuration."""

from pathlib import Path

import pytest

from coframe.cli.pool.plan import load_plan
from coframe.node.etcd.guard import MemberStatus
from coframe.node.etcd.write_ahead_log import LogPosition
from coframe.protocol.encoding import encode_message
from coframe.protocol.restore import HeadReport
from tests.node.cluster.metadata_cluster import build_untrained_definition

ROOT = Path(__file__).parents[3]


@pytest.mark.parametrize(
    ("page", "message"),
    [
        ("node-directory", MemberStatus("waiting", "5f", log_position=LogPosition(3, 41))),
        ("backup", HeadReport("0" * 64, None, None, None)),
    ],
)
def test_documented_vector(page, message):
    assert encode_message(message) in (ROOT / "docs" / "formats" / f"{page}.md").read_bytes()


def test_the_example_configuration_is_valid():
    plan = load_plan(ROOT / "deploy" / "pool.toml", {})
    assert (plan.get_node_count(), plan.apply_tables(build_untrained_definition().config).rounds.quorum) == (3, 100)
