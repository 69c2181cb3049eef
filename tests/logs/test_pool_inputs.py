"""A pool with its own depth, two cameras and a state vector, through the commands on a running node."""

import asyncio
import json
import subprocess
import sys

import numpy as np
import pytest

from coframe.admin.local_cluster import LocalCluster
from coframe.client.credentials import load_credentials
from coframe.client.transport import PoolClient
from coframe.datasets import LogError
from coframe.model.world_model import WorldModel
from coframe.site.declaration import load_settings
from tests.logs.two_arms import JOINTS, SWAPPED_ORDER, create_episode, write_logs
from tests.site.test_commands import run_command

POOL_CONFIGURATION = """
public_logs = "public"

[logs]
camera = ["top", "wrist"]
state = "observation.state"
frame_size = [6, 10]
frame_stride = 3

[model]
feature_width = 64
action_feature_width = 16
hidden_width = 64
architecture = { encoder_depth = 3, predictor_depth = 1 }

[rounds]
quorum = 3
interval_s = 0
"""
SITE_CHANGES = {
    "swapped": {"order": SWAPPED_ORDER, "names": [JOINTS[index] for index in SWAPPED_ORDER]},
    "slow": {"frame_step": 3},
    "degrees": {"factor": 180 / np.pi},
    "narrow": {"order": range(5), "names": JOINTS[:5]},
}


async def join_site(directory, name, *arguments):
    [invitation] = (directory / "invitations").glob(f"{name}-*")
    log_arguments = "--data", directory / "logs" / name, "--min-transition-count", 0
    await run_command("site", "join", invitation, "-d", directory / name, *log_arguments, *arguments)


async def test_mismatched_sites_are_corrected_or_refused_and_the_pool_trains(tmp_path):
    write_logs(tmp_path / "public", range(32))
    (tmp_path / "pool.toml").write_text(POOL_CONFIGURATION)
    await run_command("pool", "init", tmp_path / "pool", "--config", tmp_path / "pool.toml")
    credentials = ("--credentials", tmp_path / "pool/admin")
    async with LocalCluster(tmp_path / "pool"):
        for index, (name, changes) in enumerate(SITE_CHANGES.items(), 1):
            write_logs(tmp_path / "logs" / name, range(100 * index, 100 * index + 12), **changes)
            await run_command("pool", "enroll", name, *credentials, "--output-directory", tmp_path / "invitations")
        with pytest.raises(LogError, match=r"has width 5 and the pool's has width 6, .* lacks right_wrist"):
            await join_site(tmp_path, "narrow")
        await run_command("pool", "revoke", "narrow", *credentials)
        with pytest.raises(LogError, match=r"--action-scale '\*=0\.01745329' converts degrees to radians"):
            await join_site(tmp_path, "degrees")
        assert not (tmp_path / "degrees/credentials.json").exists()
        await join_site(tmp_path, "degrees", "--action-scale", "*=0.01745329")
        options = load_settings(tmp_path / "degrees").logs
        assert (options.action_scale, options.camera) == ({"*": 0.01745329}, ("top", "wrist"))
        await join_site(tmp_path, "swapped")
        await join_site(tmp_path, "slow")

        command = [sys.executable, "-m", "coframe", "site", "run", "-d"]
        sites = [subprocess.Popen([*command, tmp_path / name]) for name in ("swapped", "slow", "degrees")]
        try:
            async with asyncio.timeout(300), PoolClient(load_credentials(tmp_path / "pool/admin")) as client:
                while (await client.get_head()).message.number == 0:
                    assert [site.poll() for site in sites] == [None] * 3
                    await asyncio.sleep(0.1)
        finally:
            for site in sites:
                site.kill()
                site.wait()
        await run_command("replay", *credentials)
        await run_command("model", "export", tmp_path / "model.safetensors", *credentials)

    model, episode = WorldModel.load(tmp_path / "model.safetensors"), create_episode(1000)
    assert [column["name"] for column in json.loads(model.metadata["inputs"])["actions"]] == JOINTS
    assert "encoder.3.weight" in model.tensors and "predictor.2.weight" not in model.tensors
    latents = model.encode_frames([episode["top"], episode["wrist"]], episode["observation.state"])[::3]
    predictions = model.predict_step(latents[:-1], episode["action"][:-3:3])
    assert np.square(predictions - latents[1:]).sum() < 0.5 * np.square(latents[:-1] - latents[1:]).sum()
