"""Concurrent and interrupted joins and key rotations, and the limits that a join pins, on a real node."""

import asyncio
import json
import shlex
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest

from coframe.client.credentials import NEXT_CREDENTIALS_FILE_NAME, load_credentials
from coframe.protocol.errors import RefusalError
from coframe.protocol.signatures import SigningKey
from coframe.site import enrollment
from coframe.site.declaration import list_changes, load_settings, read_settings_versions
from coframe.site.enrollment import rotate_key
from tests.support.blocking_pool import BlockingPool, start_pool
from tests.support.commands import invoke_command
from tests.support.definitions import create_definition

pytestmark = pytest.mark.xdist_group("enrollment")


@pytest.fixture(scope="module")
def live_pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[BlockingPool]:
    with start_pool(tmp_path_factory.mktemp("enrollment"), create_definition(100, 3)) as pool:
        yield pool


def enroll_site(pool: BlockingPool, directory: Path) -> str:
    return pool.run_json_command("enroll", directory.name, "--output-directory", directory)[0]["invitation"]


def get_accepted_key(pool: BlockingPool, directory: Path) -> str:
    return pool.call_api(lambda client: client.get_member(), load_credentials(directory)).public_key


def test_concurrent_rotations_keep_the_key_that_the_pool_has(live_pool, monkeypatch):
    directory, prepare = live_pool.add_member("rotating"), enrollment._prepare_next_credentials

    def prepare_as_if_simultaneously(directory, identity, name):
        """Two processes can both find no file, and each then writes its own key."""
        (directory / NEXT_CREDENTIALS_FILE_NAME).unlink(missing_ok=True)
        return prepare(directory, identity, name)

    async def rotate_twice():
        return await asyncio.gather(rotate_key(directory), rotate_key(directory))

    monkeypatch.setattr(enrollment, "_prepare_next_credentials", prepare_as_if_simultaneously)
    first, second = live_pool.run_coroutine(rotate_twice())
    assert first.public_key != second.public_key == get_accepted_key(live_pool, directory)


def test_command_completes_a_rotation_that_only_the_pool_has_finished(live_pool, tmp_path):
    directory = live_pool.add_member("interrupted")
    shutil.copy(directory / "credentials.json", tmp_path)
    member = live_pool.run_coroutine(rotate_key(directory))
    (directory / "credentials.json").replace(directory / NEXT_CREDENTIALS_FILE_NAME)
    shutil.copy(tmp_path / "credentials.json", directory)
    invoke_command("site", "disclosure", "-d", directory)
    assert get_accepted_key(live_pool, directory) == member.public_key


def test_join_that_ended_before_it_wrote_the_settings_can_be_repeated(live_pool, tmp_path, logs_path, monkeypatch):
    directory, working_directory = tmp_path / "my site", logs_path.parent / "downloads"
    working_directory.mkdir()
    monkeypatch.chdir(working_directory)
    arguments = (
        "site",
        "join",
        enroll_site(live_pool, tmp_path),
        "--data",
        f"../{logs_path.name}",
        "--episodes",
        "demo_1",
    )
    invoke_command(*arguments, "-d", directory)
    (directory / "site.toml").unlink()
    output = invoke_command(*arguments, "-d", directory)
    settings = load_settings(directory)
    assert (settings.data, settings.logs.episodes) == (logs_path.resolve(), ("demo_1",))
    assert shlex.split(output.partition("Next: ")[2])[-1] == str(directory)
    assert get_accepted_key(live_pool, directory)
    with pytest.raises(RefusalError, match="already used"):
        invoke_command(*arguments, "-d", tmp_path / "other")


@pytest.mark.parametrize(
    ("changes", "expected"), [(("quorum=7", "quorum_percent=0"), 7), (("quorum=3", "quorum_percent=50"), 10)]
)
def test_join_pins_the_quorum_of_the_next_round(live_pool, tmp_path, changes, expected):
    rows = "".join(f"other-{expected}-{index},{SigningKey.generate().public_key}\n" for index in range(24))
    (tmp_path / "roster.csv").write_text("name,public_key\n" + rows)
    live_pool.run_command("enroll", "--roster", tmp_path / "roster.csv")
    live_pool.run_command("configure", *(f"--set=rounds.{change}" for change in changes))
    invoke_command("site", "join", enroll_site(live_pool, tmp_path), "-d", tmp_path / "site")
    assert load_settings(tmp_path / "site").disclosure.min_quorum == expected
    assert json.loads(invoke_command("site", "disclosure", "-d", tmp_path / "site", "--json"))["quorum"] >= expected


def test_repeated_join_leaves_no_unused_key(live_pool, tmp_path):
    invitation = enroll_site(live_pool, tmp_path)
    for _ in range(2):
        invoke_command("site", "join", invitation, "-d", tmp_path / "site")
    assert not (tmp_path / "site" / NEXT_CREDENTIALS_FILE_NAME).exists()


@pytest.mark.parametrize("is_reissued", [False, True])
def test_new_key_is_not_in_an_earlier_copy_of_the_directory(live_pool, tmp_path, is_reissued):
    invoke_command("site", "join", enroll_site(live_pool, tmp_path), "-d", directory := tmp_path / "site")
    current = load_credentials(directory)
    unused = enrollment._prepare_next_credentials(directory, current.identity, current.name)  # As a failed rotation.
    if is_reissued:
        [entry] = live_pool.run_json_command(
            "enroll", current.name, "--reissue", "--output-directory", tmp_path / "new"
        )
        invoke_command("site", "join", entry["invitation"], "-d", directory)
    else:
        invoke_command("site", "rotate-key", "-d", directory)
    assert get_accepted_key(live_pool, directory) not in (current.key.public_key, unused.key.public_key)


@pytest.mark.parametrize("has_other_logs", [False, True])
def test_repeated_join_keeps_the_settings_that_its_options_omit(live_pool, tmp_path, logs_path, has_other_logs):
    directory = tmp_path / "site"
    arguments = "site", "join", enroll_site(live_pool, tmp_path), "-d", directory, "--min-transition-count=0"
    invoke_command(*arguments, "--data", logs_path, "--episodes=demo_1")
    text = (
        (path := directory / "site.toml").read_text().replace("[network]", '[network]\nproxy = ""\nupload_mbit_s = 20')
    )
    path.write_text(f'{text}readers = ["admin"]\n')
    invoke_command("site", "apply", "-d", directory)
    expected = load_settings(directory)
    path.unlink()
    data = shutil.copy(logs_path, tmp_path / "other.hdf5") if has_other_logs else logs_path
    invoke_command(*arguments, "--data", data)
    assert load_settings(directory) == expected
    assert [change.key for change in list_changes(read_settings_versions(directory))] == ["data"] * has_other_logs
