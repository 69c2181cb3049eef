"""Write the stored state and the message vectors of the newest format version, until a release has shipped it:

    python -m tests.release.write_fixture

The archive holds a stopped single-node pool, a site directory and a bundle. Round 1 is published. Round 2 is open, with
the site's delta saved and its first challenge answered. The keys in it protect nothing.
"""

import asyncio
import tarfile
import tempfile
from pathlib import Path

from coframe.admin.local_cluster import LocalCluster
from coframe.admin.pool_directory import create_pool
from coframe.alignment import generate_frame
from coframe.client.credentials import Credentials, load_credentials, save_credentials
from coframe.client.transport import PoolClient
from coframe.client.witness import Witness
from coframe.model.data import EpisodeSource
from coframe.model.stem import Stem
from coframe.node.settings import NodeOptions
from coframe.protocol.encoding import FORMAT_VERSION, hash_message
from coframe.protocol.members import Member
from coframe.protocol.model_config import Architecture, ModelConfig, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.protocol.signatures import SigningKey
from coframe.replay.bundle import export_bundle
from coframe.simulation.genesis import create_pool_definition
from coframe.simulation.public_data import PublicData
from coframe.simulation.warehouse import create_stem, generate_episodes
from coframe.site.client import SiteClient
from coframe.site.contributor import Contributor
from tests.release.vectors import write_vectors

MODEL = ModelConfig(64, 16, 64, Architecture())


def create_contributor(stem: Stem | None = None) -> Contributor:
    return Contributor(EpisodeSource(generate_episodes(stem or create_stem(MODEL), 1, 64)), generate_frame(b"site"))


async def write_state(directory: Path) -> None:
    stem = create_stem(MODEL)
    public, policy = PublicData(stem, generate_episodes(stem, 1, 256, 1)), RoundPolicy(quorum=1, interval_ms=0)
    definition = create_pool_definition(
        MODEL, Recipe(local_steps=8), policy, 1, public, require_improvement=False, format_version=FORMAT_VERSION
    )
    options = NodeOptions(api_worker_count=1, evaluator_thread_count=1)
    administrator = create_pool(directory / "pool", definition, 1, tls=False, options=options, last_round=2)
    credentials = Credentials(administrator.identity, "site", SigningKey.generate())
    save_credentials(directory / "site", credentials)
    async with (
        LocalCluster(directory / "pool") as cluster,
        PoolClient(administrator) as client,
        SiteClient(directory / "site", credentials, create_contributor()) as site,
    ):
        await client.put_members([Member("site", public_key=credentials.key.public_key)])
        async with Witness(client) as witness:  # The first appointment waits for this.
            await witness.fetch_current_log()
        await site.run_round()
        await export_bundle(client, directory / "bundle", [cluster.get_node_directory(0).blobs_directory])
        submission = await site.prepare_submission(await site.wait_for_round())
        challenge = (await site.submit(submission)).challenge
        await site.pool.send_answer(2, 0, submission.compute_answer(challenge))
    (directory / "pool" / "node-0.log").unlink()


async def finish_open_round(directory: Path) -> tuple[str, ...]:
    """Return the hashes of all revisions, including that of the open round."""
    site_directory = directory / "site"
    async with (
        LocalCluster(directory / "pool"),
        SiteClient(site_directory, load_credentials(site_directory), create_contributor()) as site,
    ):
        await site.run_round()
        return tuple(hash_message(signed.message) for signed in await site.pool.list_revisions())


def write_archive(directory: Path, path: Path) -> None:
    def remove_owner(member: tarfile.TarInfo) -> tarfile.TarInfo:
        return member.replace(uid=0, gid=0, uname="", gname="", deep=False)

    with tarfile.open(path, "w:xz") as archive:
        for child in sorted(directory.iterdir()):
            archive.add(child, child.name, filter=remove_owner)


if __name__ == "__main__":
    write_vectors()
    with tempfile.TemporaryDirectory() as scratch:
        asyncio.run(write_state(Path(scratch)))
        write_archive(Path(scratch), Path(__file__).with_name(f"v{FORMAT_VERSION}.tar.xz"))
        hashes = asyncio.run(finish_open_round(Path(scratch)))
    Path(__file__).with_name(f"v{FORMAT_VERSION}-revisions.txt").write_text("\n".join(hashes) + "\n")
