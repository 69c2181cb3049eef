import json
from pathlib import Path
from unittest.mock import patch

import pytest

from coframe.protocol.errors import CoframeError
from tests.support.commands import invoke_command

pytestmark = pytest.mark.usefixtures("fixed_challenges")


def test_demo_refuses_the_forgers_and_beats_the_plain_average(tmp_path: Path) -> None:
    output = invoke_command("demo", "--sites", 6, "--rounds", 1, "--output-directory", tmp_path, "--json")
    (result,) = json.loads(output)["rounds"]
    assert result["summary"]["accepted_count"] == 4
    assert result["summary"]["refusals"] == {"audit_failed": 1, "residual_limit": 1}
    assert result["held_out_ratio"] < result["unaligned_held_out_ratio"]
    assert (tmp_path / "held-out-error.png").read_bytes().startswith(b"\x89PNG")

    (recording := tmp_path / "logs" / "camera.mcap").write_bytes(b"frames")
    with pytest.raises(CoframeError, match=r"camera\.mcap is not from a finished demo"):
        invoke_command("demo", "--output-directory", tmp_path)
    recording.rename(tmp_path / recording.name)
    with (
        patch("coframe.cli.demo.run_demo_pool", side_effect=CoframeError("stopped")),
        pytest.raises(CoframeError, match="stopped"),
    ):
        invoke_command("demo", "--output-directory", tmp_path)
    assert [path.name for path in tmp_path.glob("[!.]*")] == [recording.name]


def test_demo_reports_a_worker_that_crashes_in_a_loop(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (tmp_path / "sitecustomize.py").write_text(
        "import sys\n"
        "if 'coframe.node.workers.core_worker' in sys.orig_argv:\n"
        "    sys.modules['coframe.node.rounds.controller'] = None\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    with pytest.raises(CoframeError, match=r"(?s)node 0 has a worker that crashes in a loop.*ModuleNotFoundError"):
        invoke_command("demo", "--sites", 6, "--rounds", 1, "--output-directory", tmp_path / "demo")


def test_demo_does_not_replace_files_that_it_did_not_write(tmp_path: Path) -> None:
    (tmp_path / "pool").mkdir()
    with pytest.raises(CoframeError, match="holds no earlier demo"):
        invoke_command("demo", "--output-directory", tmp_path)
    assert (tmp_path / "pool").exists()
