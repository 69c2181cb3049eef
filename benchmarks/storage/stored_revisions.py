"""The space that a pool's revisions take, and the time and memory of each command that reads them.

Run as `python -m benchmarks.storage.stored_revisions --preset full --rounds 96`.
"""

import argparse
import asyncio
import shutil
import tempfile
from contextlib import chdir
from pathlib import Path

from benchmarks.administration.command_times import run_cluster, time_command
from coframe.admin.ports import allocate_loopback_address
from coframe.client.credentials import load_credentials
from coframe.client.transport import PoolClient
from coframe.protocol.rounds import Revision
from coframe.protocol.snapshots import SNAPSHOT_INTERVAL

WORKLOAD = """
seed = 1
[pool]
preset = "{preset}"
node_count = 1
quorum = {sites}
local_steps = 4
deadline_s = 1200
[run]
participant_count = {sites}
round_count = {rounds}
"""


async def list_revisions(round_count: int) -> list[Revision]:
    async with PoolClient(load_credentials(Path("pool/admin"))) as client:
        return [signed.message for signed in await client.list_revisions(1, round_count)]


def print_space(label: str, directory: str, pattern: str, revisions: list[Revision]) -> None:
    blobs = [blob for revision in revisions for blob in (revision.weights, revision.update) if blob is not None]
    digests = {blob.digest for blob in blobs}
    size = sum(path.stat().st_size for path in Path(directory).glob(pattern) if path.name[:64] in digests)
    print(f"{label}: {size / 1e6:,.0f} MB, 1/{sum(blob.size for blob in blobs) / size:.1f} of all weights and updates")


def run_commands(label: str, round_count: int) -> None:
    time_command(
        label, "simulate workload.toml -o run --credentials pool/admin --replay none --scratch-directory sites"
    )
    revisions = asyncio.run(list_revisions(round_count))
    time_command(label, "model export head.safetensors")
    time_command(label, f"model export old.safetensors --revision {min(SNAPSHOT_INTERVAL, len(revisions) - 1) - 1}")
    for path in Path().glob("*.safetensors"):
        path.unlink()
    print_space("The node", "pool", "node-0/data/blobs/pieces-v1/revision/*/*", revisions)
    time_command(label, "replay --credentials pool/admin")
    time_command(label, f"pool export bundle --first-round {max(1, round_count - 1)}")
    time_command(label, "replay bundle")
    shutil.rmtree("bundle")
    time_command(label, "pool backup backup")
    print_space("The backup", "backup", "blobs/*/*", revisions)
    time_command(label, "pool restore backup pool -o restored")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--preset", default="full")
    parser.add_argument("--rounds", type=int, default=96)
    parser.add_argument("--sites", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, chdir(directory):
        Path("workload.toml").write_text(WORKLOAD.format(**vars(arguments)))
        address = allocate_loopback_address()
        print("| Command | Preset | Wall s | CPU s | Peak RSS, MB |\n|---|---|---|---|---|")
        time_command(
            arguments.preset, f"simulate workload.toml -o pool --create-node {address.host}:{address.api_port}"
        )
        with run_cluster(arguments.preset, "pool"):
            run_commands(arguments.preset, arguments.rounds)


if __name__ == "__main__":
    main()
