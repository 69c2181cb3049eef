"""``export_revision`` pins a site's exports, or keeps them from getting worse."""

import asyncio
import shutil

import pytest
import safetensors.numpy
from msgspec.structs import replace

from coframe.client.connection import Attempt, Request
from coframe.model.layout import initialize_weights
from coframe.model.world_model import WorldModel
from coframe.protocol.blobs import BlobKind
from coframe.protocol.config_files import ConfigError
from coframe.protocol.errors import UnavailableError
from coframe.site.declaration import load_settings
from coframe.site.export_selection import SELECTED_WEIGHTS_FILE_NAME
from coframe.site.site_frame import ANCHOR_FILE_NAME
from coframe.site.site_model import SiteModel
from coframe.site.status import read_status
from tests.site.conftest import MODEL
from tests.site.mock_pool import wait_until
from tests.site.test_agent import publish_rotated_revision, run_audited_round, start_agent
from tests.site.test_commands import run_command
from tests.site.test_witness import discard_rounds
from tests.site.view_logs import write_view_logs

pytestmark = pytest.mark.slow


def read_revision(path):
    return int(WorldModel.load(path).metadata["revision"]) if path.exists() else None


async def test_pinned_revision_is_awaited_and_outlives_the_pools_copy(pool, site_directory, tmp_path):
    paths = {"export_path": tmp_path / "model", "tuned_export_path": tmp_path / "tuned"}
    await run_audited_round(pool, site_directory, export_revision=2, **paths)
    assert list(map(read_revision, paths.values())) == [None, None]
    assert "export_revision is 2, but the newest revision is 1" in await run_command(
        "site", "status", "-d", site_directory
    )
    pool.publish_revisions(2)
    await run_audited_round(pool, site_directory, export_revision=2, **paths)
    assert list(map(read_revision, paths.values())) == [2, 2]
    assert "export_revision" not in await run_command("site", "status", "-d", site_directory)
    del pool.blobs[pool.revisions[2].weights.digest]
    paths["export_path"].unlink()
    await run_audited_round(pool, site_directory, export_revision=2, **paths)
    assert read_revision(paths["export_path"]) == 2
    await run_audited_round(pool, site_directory, **paths)
    assert list(map(read_revision, paths.values())) == [6, 6]
    assert not (site_directory / SELECTED_WEIGHTS_FILE_NAME).exists()


async def test_improving_export_skips_worse_revisions_across_restarts(pool, site_directory, tmp_path, monkeypatch):
    ratios, path = {0: 0.9, 1: 0.5, 2: 0.7, 3: 0.6, 4: 0.5, 5: 0.8, 6: 0.9}, tmp_path / "model"
    monkeypatch.setattr(SiteModel, "measure_held_out_ratio", lambda model: ratios[model.revision])
    exported = []
    for _ in range(5):
        await run_audited_round(pool, site_directory, export_path=path, export_revision="improving")
        exported.append(read_revision(path))
    assert exported == [1, 1, 1, 4, 4]


async def test_improving_export_refuses_a_damaged_model(pool, site_directory, tmp_path, monkeypatch):
    def create_damaged_revision(*arguments, create_revision=pool._create_revision):
        damaged = 3 * initialize_weights(MODEL, 2) + (1 << 18)
        return replace(create_revision(*arguments), weights=pool.add_blob(damaged.tobytes(), BlobKind.REVISION))

    settings = {"export_path": (path := tmp_path / "model"), "export_revision": "improving"}
    await run_audited_round(pool, site_directory, **settings)
    exported = read_revision(path)
    monkeypatch.setattr(pool, "_create_revision", create_damaged_revision)
    await run_audited_round(pool, site_directory, **settings)
    assert read_revision(path) == exported
    assert "not exported" not in await run_command("site", "status", "-d", site_directory)


async def test_improving_export_stays_without_held_out_episodes(pool, site_directory, tmp_path):
    settings = {"export_path": (path := tmp_path / "model"), "export_revision": "improving"}
    settings["data"] = write_view_logs(tmp_path / "small.hdf5", 1, 7)
    for _ in range(2):
        await run_audited_round(pool, site_directory, **settings)
    assert read_revision(path) == 1
    assert "has no held-out episode" in await run_command("site", "status", "-d", site_directory)


@pytest.mark.parametrize("value", ['"best"', "-1"])
def test_other_choice_is_refused(site_directory, value):
    path = site_directory / "site.toml"
    path.write_text(f"export_revision = {value}\n{path.read_text()}")
    with pytest.raises(ConfigError, match="export_revision"):
        load_settings(site_directory)


@pytest.mark.parametrize("export_revision", ["improving", 2])
async def test_site_starts_after_a_discontinuity_has_abandoned_its_exported_revision(
    pool, nodes, site_directory, tmp_path, export_revision
):
    settings = {"export_path": tmp_path / "model", "export_revision": export_revision}
    pool.publish_revisions(1)
    await run_audited_round(pool, site_directory, **settings)
    assert read_revision(settings["export_path"]) == 2
    discard_rounds(pool, 0)
    for node in nodes:
        node.uploads.clear()
    pool.log.force_discontinuity(2, pool.revisions[0], 0)
    await run_audited_round(pool, site_directory, **settings)
    assert len(read_status(site_directory, 10).discontinuities) == 1
    assert pool.revisions[-1].number == 1


async def test_unavailable_pinned_revision_costs_no_round(pool, site_directory, tmp_path, monkeypatch):
    async def send_blob(attempt: Attempt, request: Request) -> None:
        if pool.revisions[1].weights.digest in request.target:
            raise UnavailableError("the archive is unreachable")
        await send_download(attempt, request)

    pool.publish_revisions(3)
    send_download = Attempt.send_download
    monkeypatch.setattr(Attempt, "send_download", send_blob)
    monkeypatch.setattr("coframe.client.connection.LASTING_FAILURE_S", 0)
    async with asyncio.timeout(60):
        for _ in range(2):
            await run_audited_round(pool, site_directory, export_path=tmp_path / "model", export_revision=1)
    status = await run_command("site", "status", "-d", site_directory)
    assert "no node serves the revision that export_revision selects" in status


async def test_old_copy_of_the_directory_exports_no_earlier_revision(pool, site_directory, tmp_path):
    settings = {"export_path": (path := tmp_path / "model")}
    await run_audited_round(pool, site_directory, **settings)
    shutil.copytree(site_directory, copy := tmp_path / "copy")
    await run_audited_round(pool, site_directory, **settings)
    shutil.rmtree(site_directory)
    copy.rename(site_directory)
    number = pool.open_round().round_number
    agent = start_agent(site_directory, **settings)
    await wait_until(lambda: pool.is_audited(number) or agent.done())
    exported_in_round = read_revision(path)
    pool.end_round()
    await agent
    assert (exported_in_round, read_revision(path)) == (2, 3)


async def test_improving_export_downloads_its_damaged_weights_again(pool, site_directory, tmp_path, monkeypatch):
    def damage_stored_weights():
        content = bytearray((stored_path := site_directory / SELECTED_WEIGHTS_FILE_NAME).read_bytes())
        content[100] ^= 1
        stored_path.write_bytes(content)

    monkeypatch.setattr(SiteModel, "measure_held_out_ratio", lambda model: 0.5 + model.revision / 100)
    settings = {"export_path": (path := tmp_path / "model"), "export_revision": "improving"}
    await run_audited_round(pool, site_directory, **settings)
    damage_stored_weights()
    await run_audited_round(pool, site_directory, **settings)
    assert read_revision(path) == 1
    damage_stored_weights()
    del pool.blobs[pool.revisions[1].weights.digest]
    await run_audited_round(pool, site_directory, **settings)
    assert read_revision(path) == 1
    assert SELECTED_WEIGHTS_FILE_NAME in await run_command("site", "status", "-d", site_directory)


@pytest.mark.parametrize("deleted_name", ["model", ANCHOR_FILE_NAME])
async def test_pinned_export_follows_a_deleted_file_or_anchor(pool, site_directory, deleted_name):
    async def complete_round():
        number = pool.open_round().round_number
        await wait_until(lambda: pool.is_audited(number))
        pool.end_round()

    def read_content():
        return path.exists() and {name: item.tobytes() for name, item in safetensors.numpy.load_file(path).items()}

    path = site_directory / "model"
    publish_rotated_revision(pool)
    await run_audited_round(pool, site_directory, fixed_frame=True)  # Revision 1 becomes the anchor.
    settings = {"export_path": path, "export_revision": 0, "fixed_frame": True}
    agent = start_agent(site_directory, round_count=3, **settings)
    await complete_round()
    await complete_round()
    (site_directory / deleted_name).unlink()
    await complete_round()
    await agent
    content = read_content()
    await run_audited_round(pool, site_directory, **settings)
    assert content == read_content()
