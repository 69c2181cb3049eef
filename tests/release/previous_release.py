"""Builds an earlier release from the git history, once, and runs it."""

import asyncio
import fcntl
import io
import os
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest

from coframe.simulation.genesis import get_cache_directory

RELEASE_COMMITS = {
    "0.1.0": "8aef05b32d442d4ac768891e88d38cbba8122b50",
    "0.2.0": "6a3b26606ecef89574da2bd929bbadc1de233be6",
    "0.3.0": "999c44575f15f72561e01163684b049b9f3d7546",
    "0.4.0": "90d45c9252541426e759db81dd8a80158e086825",
    "0.5.0": "f2c353d76bb986664ac63414224952e076e177f7",
}
REPOSITORY = Path(__file__).parents[2]


def build_release(release: str) -> dict[str, str]:
    """Return the environment variables under which ``python -m coframe`` is ``release``."""
    directory = get_cache_directory() / f"release-{release}-{sys.implementation.cache_tag}"
    directory.mkdir(parents=True, exist_ok=True)
    with (directory / "lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not (directory / "complete").exists():
            _install_commit(RELEASE_COMMITS[release], directory)
            (directory / "complete").touch()
    return {"PYTHONPATH": str(directory / "packages")}


async def run_release(release: str, *python_arguments: object) -> None:
    environment = os.environ | await asyncio.to_thread(build_release, release)
    command = [sys.executable, "-P", *map(str, python_arguments)]
    await asyncio.to_thread(subprocess.run, command, env=environment, check=True)


async def run_with_release_tests(release: str, program: str, *arguments: object) -> None:
    """Run ``program``, which can also import the package ``tests`` of ``release``."""
    packages_directory = Path((await asyncio.to_thread(build_release, release))["PYTHONPATH"])
    preamble = f"import sys; sys.path.append({str(packages_directory.with_name('source'))!r})\n"
    await run_release(release, "-c", preamble + program, *arguments)


def _install_commit(commit: str, directory: Path) -> None:
    archive = subprocess.run(["git", "-C", REPOSITORY, "archive", commit], capture_output=True)
    if archive.returncode:
        pytest.skip(f"the git history lacks commit {commit}; run `git fetch --unshallow`")
    with tarfile.open(fileobj=io.BytesIO(archive.stdout)) as source:
        source.extraction_filter = getattr(tarfile, "data_filter", None)  # Python 3.11.4 added the filters.
        source.extractall(directory / "source")
    options = ["--quiet", "--no-deps", "--upgrade", "--target", directory / "packages"]
    subprocess.run([sys.executable, "-m", "pip", "install", *options, directory / "source"], check=True)
