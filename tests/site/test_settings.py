"""``site.toml``, the choice of a proxy, and the stored formats."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from coframe.client.network_settings import NetworkSettings, build_client_options
from coframe.datasets import LogOptions
from coframe.protocol.config_files import ConfigError
from coframe.protocol.encoding import encode_message
from coframe.protocol.errors import IntegrityError
from coframe.protocol.members import PoolIdentity
from coframe.site.declaration import (
    commit_manifest,
    commit_other_settings,
    load_settings,
    read_settings_versions,
    restore_missing_settings,
)
from coframe.site.disclosure_policy import LimitPins, PinnedLimits
from coframe.site.legacy_settings import LIMITS_FILE_NAME
from coframe.site.manifest import read_manifest, update_manifest
from coframe.site.settings import check_sources, format_initial_settings
from coframe.site.state import MAX_HISTORY_LENGTH, History, HistoryEntry, SiteStore, read_history, read_state
from coframe.site.work_directory import get_work_directory

IDENTITY = PoolIdentity("0" * 64, ("https://node0.pool.example:7400",), None)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("thread_cuont = 4", "did you mean 'thread_count'"),
        ("[network]\nupload_mbits = 5", "did you mean 'upload_mbit_s'"),
        ("proxy = 'x'", r"in the table \[network\]"),
        ("[logs]\ncamra = 'x'", "did you mean 'camera'"),
        ("[disclosure]\nmoment = 1", "did you mean 'moments'"),
        ("[network]\nupload_mbit_s = 0", "network.upload_mbit_s"),
        ("data = []", "a path, a URL or a list of them in `data`"),
        ("data = ['/a', 1]", "a path, a URL or a list of them in `data`"),
        ("data = 'gs://bucket/logs'", "gs:// URLs are not supported"),
        ("data = 's3://key:secret@host/logs'", "no valid bucket name"),
        ("data = 's3://bucket//logs'", "has an empty part"),
        ("[sampling]\nhalf_life_days = 0", "sampling.half_life_days"),
        ("data = '/a'\n[sampling]\nsource_weights = { '/a' = -1 }", "sampling.source_weights"),
        ("data = '/a'\n[sampling]\nsource_weights = { '/b' = 2 }", "has '/b', expected one of `data`"),
    ],
)
def test_invalid_setting_names_the_cause(tmp_path, text, expected):
    (tmp_path / "site.toml").write_text(text)
    with pytest.raises(ConfigError, match=expected):
        load_settings(tmp_path)


def test_initial_file_restores_its_values(tmp_path):
    data, options = Path('/logs/"dock" ü\\1'), LogOptions(camera="front", episodes=("28", "3*"))
    (tmp_path / "site.toml").write_text(
        format_initial_settings(data, "http://proxy:3128", options, PinnedLimits()), "utf-8"
    )
    settings = load_settings(tmp_path)
    assert (settings.data, settings.logs, settings.network.proxy) == (data, options, "http://proxy:3128")
    assert settings.disclosure.min_local_steps == 100


def test_sources_and_their_weights_are_spelled_alike(tmp_path):
    weights = "source_weights = { 'dock/' = 2, 'S3://bucket/a/' = 3 }"
    (tmp_path / "site.toml").write_text(f"data = ['dock', 's3://bucket/a']\n[sampling]\n{weights}")
    settings = load_settings(tmp_path)
    assert list(map(str, settings.sources)) == [str(tmp_path / "dock"), "s3://bucket/a"]
    assert settings.sampling.source_weights == {str(tmp_path / "dock"): 2, "s3://bucket/a": 3}


def test_settings_that_are_restored_with_other_data_keep_only_its_weights(tmp_path):
    path = tmp_path / "site.toml"
    path.write_text("data = ['/a', '/b']\n[sampling]\nsource_weights = { '/a' = 2, '/b/' = 3 }")
    commit_other_settings(tmp_path)
    path.unlink()
    restore_missing_settings(tmp_path, read_manifest(tmp_path), {"data": ["/b", "/c"]})
    assert read_settings_versions(tmp_path).edited.sampling.source_weights == {"/b": 3}


def test_source_within_another_is_refused(tmp_path):
    with pytest.raises(ConfigError, match="none contains another"):
        check_sources([tmp_path / "dock", tmp_path])


HEADER = "# Settings of this site; see docs/site.md. Restart `coframe site run` after a change.\n"
JOINED_LIMITS = "[disclosure]\nmin_local_steps = 20\nmin_quorum = 2\n"


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        pytest.param(f"{HEADER}version = 1\n{JOINED_LIMITS}", (100, 3), id="written by 0.2.0"),
        pytest.param(f"{HEADER}version = 1\n[disclosure]\nmin_local_steps = 10", (100, 3), id="written by 0.1.0"),
        pytest.param(f"{HEADER}version = 1\n{JOINED_LIMITS.replace('20', '50')}", (50, 3), id="edited"),
        pytest.param(f"{HEADER}version = 2\n{JOINED_LIMITS}", (20, 2), id="confirmed"),
        pytest.param(JOINED_LIMITS, (20, 2), id="written by the operator"),
        pytest.param(f"{HEADER}version = 1\n{JOINED_LIMITS}min_transition_count = 0", (20, 2), id="trial"),
        pytest.param(f"{HEADER}version = 1\n{JOINED_LIMITS}min_transition_count = 32000", (100, 3), id="no trial"),
        pytest.param("", (100, 3), id="omitted"),
        pytest.param(format_initial_settings(None, None, LogOptions(), PinnedLimits(20, 2)), (100, 3), id="new"),
        pytest.param(
            format_initial_settings(None, None, LogOptions(), PinnedLimits(20, 2), 0), (20, 2), id="new trial"
        ),
    ],
)
def test_low_limits_apply_only_in_a_trial_or_by_the_operators_choice(tmp_path, text, expected):
    (tmp_path / LIMITS_FILE_NAME).write_text('{"min_local_steps":20,"min_quorum":2,"version":2}')
    (tmp_path / "site.toml").write_text(text)
    policy = load_settings(tmp_path).disclosure
    assert (policy.min_local_steps, policy.min_quorum) == expected


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="trial-lifts-other-limits: a site that joins as a trial has no floors"
)
def test_trial_lowers_no_other_limit(tmp_path):
    (tmp_path / LIMITS_FILE_NAME).write_text('{"min_local_steps":20,"min_quorum":2,"version":2}')
    (tmp_path / "site.toml").write_text(format_initial_settings(None, None, LogOptions(), PinnedLimits(20, 2), 0))
    policy = load_settings(tmp_path).disclosure
    assert (policy.min_local_steps, policy.min_quorum) == (100, 3)


@pytest.mark.parametrize("is_of_0_5_0", [False, True])
@pytest.mark.parametrize(("joined_count", "expected"), [(None, (100, 3)), (0, (20, 2))])
def test_edit_of_min_transition_count_lowers_no_other_limit(tmp_path, joined_count, expected, is_of_0_5_0):
    def apply_count(count):
        (tmp_path / "site.toml").write_text(format_initial_settings(None, None, LogOptions(), limits, count))
        declaration = read_settings_versions(tmp_path).edited_declaration
        commit_manifest(tmp_path, lambda manifest: replace(manifest, declaration=declaration))
        policy = load_settings(tmp_path).disclosure
        return policy.min_local_steps, policy.min_quorum

    limits = PinnedLimits(20, 2)
    update_manifest(tmp_path, lambda manifest: replace(manifest, pins=LimitPins(limits, 2)))
    assert apply_count(joined_count) == expected
    if is_of_0_5_0:
        update_manifest(tmp_path, lambda manifest: replace(manifest, pins=LimitPins(limits, 2)))
    assert [apply_count(count) for count in (0, 32_000, 0)] == [expected, (100, 3), expected]


def test_relative_paths_are_relative_to_the_site_directory(tmp_path):
    (tmp_path / "site.toml").write_text('data = "logs"\nexport_path = "/srv/model.safetensors"')
    settings = load_settings(tmp_path)
    assert (settings.data, settings.export_path) == (tmp_path / "logs", Path("/srv/model.safetensors"))


def test_tilde_is_the_home_directory(tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", "/home/operator")
    (tmp_path / "site.toml").write_text('data = "~/logs"\nexport_path = "~/model"')
    settings = load_settings(tmp_path)
    assert (settings.data, settings.export_path) == (Path("/home/operator/logs"), Path("/home/operator/model"))


@pytest.mark.parametrize(
    ("configured", "no_proxy", "expected"),
    [
        (None, "", "http://from-environment:3128"),
        ("", "", None),
        ("from-file:8080", ".pool.example", "http://from-file:8080"),
    ],
)
def test_proxy_comes_from_the_file_or_the_environment(monkeypatch, configured, no_proxy, expected):
    monkeypatch.setenv("https_proxy", "http://from-environment:3128")
    monkeypatch.setenv("no_proxy", no_proxy)
    assert build_client_options(NetworkSettings(configured), IDENTITY, None).proxy == expected


@pytest.mark.parametrize(
    ("proxy", "expected"),
    [
        ("socks5://proxy:1080", "scheme 'socks5'"),
        ("https://user:secret@proxy:3128", "scheme 'https', expected 'http'"),
        ("http://[::1:3128", "invalid host or port"),
        ("user:secret@proxy:31z8", "invalid host or port"),
        ("http://user:secret/@proxy", "invalid host or port"),
        ("http://", "invalid host or port"),
        ("http://user:secret\u20ac@proxy", "user name or password"),
        ("http://first%3Asecond:secret@proxy", "user name or password"),
        ("http://CORP\\user:secret word@proxy", "user name or password"),
    ],
)
def test_invalid_proxy_is_refused_without_showing_its_password(proxy, expected):
    with pytest.raises(ConfigError, match=expected) as raised:
        build_client_options(NetworkSettings(proxy), PoolIdentity(IDENTITY.pool_id, IDENTITY.node_urls, "CA"), None)
    assert "secret" not in str(raised.value)


@pytest.mark.parametrize("content", ['{"version": 2}', '{"head": '])
def test_unreadable_state_is_never_replaced_by_an_empty_one(tmp_path, content):
    (tmp_path / "state.json").write_text(content)
    with pytest.raises(IntegrityError, match=r"state\.json is corrupt"):
        read_state(tmp_path)


def test_history_keeps_only_the_newest_rounds(tmp_path):
    entries = [HistoryEntry(number, 0, None, None, None, None) for number in range(1, MAX_HISTORY_LENGTH + 2)]
    store = SiteStore(tmp_path)
    (store.work_directory / "history.json").write_bytes(encode_message(History(tuple(entries[:-1]))))
    store.append_history(entries[-1])
    store.close()
    assert read_history(tmp_path).entries == tuple(entries[1:])


def test_corrupt_history_is_set_aside(tmp_path):
    store, entry = SiteStore(tmp_path), HistoryEntry(1, 0, None, None, None, None)
    (store.work_directory / "history.json").write_text("corrupt")
    store.append_history(entry)
    store.close()
    assert read_history(tmp_path).entries == (entry,)
    assert (get_work_directory(tmp_path) / "history.json.corrupt").read_text() == "corrupt"


@pytest.mark.parametrize(
    "header",
    ["", "# Settings of this site; see docs/site.md. Restart `coframe site run` after a change.\nversion = 2\n"],
)
def test_quoted_limits_count_as_numbers(tmp_path, header):
    (tmp_path / "site.toml").write_text(f'{header}[disclosure]\nmin_quorum = "12"\nmin_local_steps = "200"\n')
    policy = load_settings(tmp_path).disclosure
    assert (policy.min_quorum, policy.min_local_steps) == (12, 200)
