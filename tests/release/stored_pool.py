"""The archives of stored state. Never regenerate one that a release wrote, or change its hashes."""

import asyncio
import tarfile
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

from msgspec.structs import replace

from coframe.admin.local_cluster import LocalCluster
from coframe.admin.ports import allocate_loopback_address
from coframe.client.credentials import save_node_urls
from coframe.node.settings import read_settings, save_settings
from tests.release.previous_release import build_release, run_release

# The last revision is not in the archive: it is what its release gives when it finishes the open round.
REVISION_HASHES = {
    "v1": (
        "20b553bfa139c20f1f558e528e65f9ea0b29bbd9b7f0bd7d1f9adc862853ff1c",
        "b8db1fc904d8c69d11bb727f6db525c7d247f85f38c1f3af4d6e007b0ae8a007",
        "c076be4896e24604c3f3f54bf771bff54f338e4165dbf1f7bcdbf288e9b1df7e",
    ),
    "v2": (
        "dcd8017c2098d261509bd21afa4b0486493b507c097a59c14341d06a0de9d21b",
        "fd836abbfbd0f07496c23e9af759e99844815737322624a20dc0802c86db7746",
        "e718533ca28a5532050bcd86477415736edc9d6bc9d37e4b6796a70267ef3dd7",
    ),
    "v3": tuple(Path(__file__).with_name("v3-revisions.txt").read_text().split()),
    "v4": tuple(Path(__file__).with_name("v4-revisions.txt").read_text().split()),
    "v5": tuple(Path(__file__).with_name("v5-revisions.txt").read_text().split()),
}
ROOTLESS_RELEASES = {"v1": "0.1.0", "v2": "0.2.0", "v3": "0.3.0", "v4": "0.4.0"}
RELEASES = ROOTLESS_RELEASES | {"v5": "0.5.0"}  # That wrote each archive.
_SITE_PROGRAM = """
import asyncio, pathlib, sys
from coframe.site.client import SiteClient
from coframe.site.contributor import Contributor
try:
    from coframe.site.credentials import load_credentials
except ImportError:
    from coframe.client.credentials import load_credentials

async def run_round(directory):
    async with SiteClient(directory, load_credentials(directory), Contributor(None)) as site:
        assert (await site.run_round()).verdict.refusal is None

asyncio.run(run_round(pathlib.Path(sys.argv[1])))
"""


def extract_archive(name: str, directory: Path) -> None:
    with tarfile.open(Path(__file__).with_name(f"{name}.tar.xz")) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # Python 3.11.4 added the filters.
        archive.extractall(directory)


def move_to_free_ports(directory: Path) -> None:
    settings = replace(read_settings(directory / "pool" / "node-0"), nodes=(allocate_loopback_address(),))
    save_settings(directory / "pool" / "node-0", settings)
    for member_directory in (directory / "site", directory / "pool" / "admin"):
        save_node_urls(member_directory, (settings.get_api_url(0),))


@asynccontextmanager
async def run_old_node(directory: Path, release: str) -> AsyncIterator[None]:
    async with LocalCluster(directory / "pool", await asyncio.to_thread(build_release, release)):
        yield


async def run_old_site(directory: Path, release: str) -> None:
    """Answer the audit that is open in the archive, and follow the round to its end."""
    await run_release(release, "-c", _SITE_PROGRAM, directory / "site")
