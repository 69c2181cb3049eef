"""A daemon and the commands while `site.toml` or the manifest is missing or unreadable."""

import os
from pathlib import Path

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.cli.network import load_network_settings
from coframe.client.network_settings import NetworkSettings
from coframe.datasets.disk_cache import DiskCache
from coframe.protocol.config_files import ConfigError
from coframe.site.declaration import SettingsMonitor, commit_manifest, load_settings
from coframe.site.work_directory import MANIFEST_COPY_FILE_NAME, MANIFEST_FILE_NAME
from coframe.storage.files import create_directory, lock_file, write_file_atomically
from tests.site.test_manifest import append_settings, apply_settings, declare_settings

PROXY = "http://robot:p@ss@proxy.invalid:3128"
SETTINGS = f"""
fixed_frame = true
camera_adapter = false
export_path = "model.safetensors"
[network]
proxy = "{PROXY}"
upload_mbit_s = 20
"""
NETWORK_WITHOUT_CREDENTIALS = NetworkSettings("http://proxy.invalid:3128", 20)
SERVICE_USER_ID = 65534


@pytest.fixture
def settings_path(site_directory):
    (path := site_directory / "site.toml").write_text(SETTINGS)
    declare_settings(site_directory)
    return path


@pytest.mark.parametrize("content", [None, "", 'export_pth = "model.safetensors"'], ids=["missing", "empty", "invalid"])
async def test_daemon_keeps_its_settings_and_follows_a_commit_without_a_valid_file(settings_path, content):
    monitor = SettingsMonitor(directory := settings_path.parent)
    append_settings(directory, "[disclosure]\nmin_quorum = 50\n")
    await apply_settings(directory)
    expected = load_settings(directory)
    assert (expected.disclosure.min_quorum, expected.network.proxy) == (50, PROXY)
    if content is None:
        settings_path.unlink()
    else:
        settings_path.write_text(content)
    assert [monitor.reload_settings() for _ in range(2)] == [True, False]
    assert monitor.settings == expected
    monitor.check_inputs()


async def test_missing_file_drops_only_the_proxy_credentials(settings_path):
    expected = replace(load_settings(directory := settings_path.parent), network=NETWORK_WITHOUT_CREDENTIALS)
    settings_path.unlink()
    assert load_settings(directory) == expected and load_network_settings(directory) == expected.network
    await apply_settings(directory)
    assert settings_path.exists() and load_settings(directory) == expected


async def test_apply_stores_a_proxy_that_was_added_since_the_start(site_directory):
    declare_settings(site_directory)
    append_settings(site_directory, SETTINGS[SETTINGS.index("[network]") :] + "[logs]\n")
    settings_path = site_directory / "site.toml"
    settings_path.write_text(settings_path.read_text().replace("[disclosure]", "[disclosure]\nmin_quorum = 50"))
    await apply_settings(site_directory)
    settings_path.unlink()
    assert load_network_settings(site_directory) == NETWORK_WITHOUT_CREDENTIALS


@pytest.mark.parametrize("load", [SettingsMonitor, load_network_settings])
def test_nothing_connects_if_a_manifest_of_release_0_5_lacks_the_proxy(settings_path, load):
    commit_manifest(settings_path.parent, lambda manifest: replace(manifest, other_settings=UNSET))
    settings_path.unlink()
    with pytest.raises(ConfigError, match="could bypass its proxy"):
        load(settings_path.parent)


def test_daemon_declines_rounds_while_the_manifest_is_unreadable(settings_path):
    monitor = SettingsMonitor(directory := settings_path.parent)
    content = (directory / MANIFEST_FILE_NAME).read_bytes()
    for name in (MANIFEST_FILE_NAME, MANIFEST_COPY_FILE_NAME):
        (directory / name).write_bytes(b"")
    assert not monitor.reload_settings()
    with pytest.raises(ConfigError, match="manifest is unreadable"):
        monitor.check_inputs()
    (directory / MANIFEST_FILE_NAME).write_bytes(content)
    assert not monitor.reload_settings()
    monitor.check_inputs()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change the owner of a file")
def test_files_that_root_creates_in_a_member_directory_belong_to_its_owner(tmp_path):
    def list_owners(directory: Path) -> set[int]:
        return {path.stat().st_uid for path in directory.rglob("*")}

    member, other = tmp_path / "member", tmp_path / "other"
    for directory in (member, other):
        directory.mkdir(0o700)
    (member / "credentials.json").touch()
    for path in (member, other, member / "credentials.json"):
        os.chown(path, SERVICE_USER_ID, SERVICE_USER_ID)
    for directory in (member, other):
        create_directory(directory / "work/round-1")
        with lock_file(directory / "lock"):
            write_file_atomically(directory / "work/round-1/record.json", b"", 0o600)
        DiskCache(directory / "cache/index.sqlite", 1 << 20).store_value(b"key", b"version", 1)
        assert (directory / "cache/index.sqlite").exists()
    assert (list_owners(member), list_owners(other)) == ({SERVICE_USER_ID}, {0})
