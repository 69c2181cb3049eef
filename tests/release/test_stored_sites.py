"""Site directories whose settings and held-out episodes the real earlier releases stored."""

import json
import shutil
from contextlib import closing

import pytest

from coframe.datasets import LogError, LogOptions
from coframe.protocol.model_config import MODEL_PRESETS
from coframe.simulation.warehouse import create_stem
from coframe.site import manifest
from coframe.site.declaration import commit_other_settings, load_settings
from coframe.site.legacy_settings import LIMITS_FILE_NAME, SETTINGS_COPY_FILE_NAME
from coframe.site.site_logs import SiteLogs
from tests.logs.test_mixed_logs import write_bag
from tests.logs.writers import write_random_logs
from tests.release.previous_release import run_release

# What ``site join`` and the first start of the daemon store, without a pool.
STORE_SITE_PROGRAM = """
import json, pathlib, sys
from coframe.protocol.model_config import MODEL_PRESETS
from coframe.simulation.warehouse import create_stem
from coframe.site import settings as module

directory, release = pathlib.Path(sys.argv[1]), sys.argv[2]
if release < "0.5":
    from coframe.site.logs import LogOptions
else:
    from coframe.datasets import LogOptions
arguments = [directory / "logs", None, LogOptions(frame_stride=1)]
if release == "0.1.0":
    arguments.append(200)
else:
    from coframe.site.disclosure_policy import PinnedLimits

    arguments.append(PinnedLimits(100, 7))
    (directory / ".coframe-limits.json").write_text('{"min_local_steps":100,"min_quorum":7,"version":2}')
text = module.format_initial_settings(*arguments) + "moments = 999\\n"
text += "min_transition_count = 0\\n" * (release >= "0.3")
(directory / "site.toml").write_text(text)
if release >= "0.5":
    from coframe.site import declaration as module
settings, held_out = module.load_settings(directory), []
if release >= "0.5":
    from coframe.site.site_logs import SiteLogs

    module.commit_start_settings(directory, settings)
    logs = SiteLogs(directory, settings, is_daemon=True)
    source = logs.select_stem(create_stem(MODEL_PRESETS["small"]))
    held_out = [episode.name for episode in source.logs.episodes[source.batch.is_held_out]]
    logs.close()
elif release >= "0.3":
    from coframe.site.site_logs import SiteLogs

    logs, stem = SiteLogs(directory, settings, *[True] * (release == "0.4.0")), create_stem(MODEL_PRESETS["small"])
    source = logs.select_stem(stem)
    held_out = [episode.name for episode in source.logs.episodes[source._is_held_out]]
    if release == "0.4.0":
        from coframe.site.settings_copy import save_settings_copy

        logs.resolve_layout(stem)
        save_settings_copy(directory, settings.disclosure, settings.network, 1)
    logs.close()
(directory / "expected.json").write_text(json.dumps([settings.disclosure.min_local_steps, held_out]))
"""
STEM = create_stem(MODEL_PRESETS["small"])
JOINTS = ("lift", "tilt", "gripper")


def start_site(directory):
    """Return the matched logs and the names of the held-out episodes."""
    commit_other_settings(directory)
    with closing(SiteLogs(directory, load_settings(directory), is_daemon=True)) as logs:
        source = logs.select_stem(STEM)
        return source.logs, [episode.name for episode in source.logs.episodes[source.batch.is_held_out]]


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"])
async def test_site_keeps_its_limits_camera_and_held_out_episodes(tmp_path, release):
    write_random_logs(tmp_path / "logs/picking.hdf5", 30)
    await run_release(release, "-c", STORE_SITE_PROGRAM, tmp_path, release)
    min_local_steps, held_out = json.loads((tmp_path / "expected.json").read_text())
    has_split = release >= "0.3"
    if has_split:  # Most episodes now have another camera.
        for index in range(31):
            write_bag(tmp_path / "logs", str(index), ("/wrist/image_raw",), joints=JOINTS)
    for _ in range(2):
        logs, actual_held_out = start_site(tmp_path)
        assert (logs.selected_cameras, logs.episode_count) == (("top_image",), 30)
        assert len(actual_held_out) == 3 and (actual_held_out == held_out or not has_split)
        settings = load_settings(tmp_path)
        assert settings.logs == LogOptions(frame_stride=1)
        limits = settings.disclosure.min_local_steps, settings.disclosure.min_quorum, settings.disclosure.moments
        assert limits == (min_local_steps, 10 if release == "0.1.0" else 7, 999)
    assert not any((tmp_path / name).exists() for name in (LIMITS_FILE_NAME, SETTINGS_COPY_FILE_NAME))


async def test_limit_that_was_relaxed_since_the_last_start_is_not_followed_after_an_interrupted_migration(
    tmp_path, monkeypatch
):
    def fail_after_the_copy(path, payload, copy_path, write_record=manifest.write_record):
        write_record(copy_path, payload)
        raise InterruptedError

    write_random_logs(tmp_path / "logs/picking.hdf5", 2)
    await run_release("0.4.0", "-c", STORE_SITE_PROGRAM, tmp_path, "0.4.0")
    for name, old, new in (("site.toml", "moments = 999", "moments = 9999"), (".coframe-limits.json", ":7", ":3")):
        (tmp_path / name).write_text((tmp_path / name).read_text().replace(old, new))
    with monkeypatch.context() as patches, pytest.raises(InterruptedError):
        patches.setattr(manifest, "write_record", fail_after_the_copy)
        start_site(tmp_path)
    start_site(tmp_path)
    assert load_settings(tmp_path).disclosure.moments == 999
    assert manifest.read_manifest(tmp_path).pins.limits.min_quorum == 7


async def test_site_keeps_its_action_topic_although_its_bags_are_absent_at_the_upgrade(tmp_path):
    write_bag(tmp_path / "logs", "picking", joints=JOINTS)
    await run_release("0.4.0", "-c", STORE_SITE_PROGRAM, tmp_path, "0.4.0")
    for name in ("sorting", "stacking"):
        write_bag(tmp_path / "logs", name, topics=("/leader/commands",), joints=JOINTS)
    shutil.move(tmp_path / "logs/picking", tmp_path / "absent")
    with pytest.raises(LogError, match="its action topic is unknown"):
        start_site(tmp_path)
    shutil.move(tmp_path / "absent", tmp_path / "logs/picking")
    assert start_site(tmp_path)[0].actions.keys == ("/arm/commands",)
