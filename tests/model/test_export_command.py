import json
import subprocess
import sys

import pytest
import safetensors.numpy

from coframe.model.world_model import WorldModel
from coframe.protocol.errors import CoframeError
from tests.model.test_robot_exports import create_session
from tests.support.blocking_pool import start_pool
from tests.support.commands import invoke_command
from tests.support.definitions import OPEN_GATES, WrongRootContributor, create_definition


def test_pool_and_bundle_export_the_same_revisions(tmp_path):
    def export_revision(*options):
        summary = json.loads(invoke_command("model", "export", tmp_path / "model.safetensors", "--json", *options))
        model = WorldModel.load(summary["path"])
        assert model.metadata["revision_hash"] == summary["revision_hash"]
        return summary["revision"], summary["revision_hash"], model.tensors["encoder.0.weight"].tobytes()

    with start_pool(tmp_path / "pool", create_definition(local_steps=20, quorum=1)) as pool:
        site_directory = pool.add_site("site")
        pool.run_command("configure", *OPEN_GATES)
        pool.run_round()
        pool.run_command("export", tmp_path / "bundle")
        head, genesis = export_revision("-c", site_directory), export_revision("-c", site_directory, "--revision", 0)
        with pytest.raises(CoframeError, match="revision 2 does not exist; the newest is revision 1"):
            export_revision("-c", site_directory, "--revision", 2)
        pool.run_command("configure", "--set=rounds.quorum=2", "--force")
        pool.add_site("forger", WrongRootContributor(pool.create_source(7)))
        pool.run_round()
        pool.run_command("export", tmp_path / "skipped", "--first-round=2")
    assert export_revision("--bundle", tmp_path / "skipped") == head  # It lacks the revision's own configuration.
    assert (genesis[0], head[0]) == (0, 1)
    assert genesis[2] != head[2]
    assert export_revision("--bundle", tmp_path / "bundle") == head
    assert export_revision("--bundle", tmp_path / "bundle", "--revision", 0) == genesis
    invoke_command("model", "export", tmp_path / "model.onnx", "--bundle", tmp_path / "bundle")
    assert create_session(tmp_path / "model.onnx").get_modelmeta().custom_metadata_map["revision_hash"] == head[1]
    command = sys.executable, "-m", "coframe", "model", "export", "/dev/stdout", "--bundle", tmp_path / "bundle"
    result = subprocess.run(command, capture_output=True, check=True, timeout=120)
    assert safetensors.numpy.load(result.stdout)["encoder.0.weight"].tobytes() == head[2]
    assert b"Wrote revision 1" in result.stderr
