"""Flipped signs and swapped arms that leave each column's statistics unchanged."""

from contextlib import closing

import h5py
import numpy as np
import pytest

from coframe.admin.local_cluster import LocalCluster
from coframe.datasets import LogOptions, LogSource, MismatchError, open_logs, read_public_data
from coframe.protocol.model_config import MODEL_PRESETS
from coframe.simulation.public_data import PublicData, split_public_data
from coframe.site.startup import run_site
from coframe.site.state import read_history
from tests.logs.two_arms import JOINTS, SWAPPED_ORDER, create_episode
from tests.logs.writers import write_lerobot_episodes
from tests.site.test_commands import run_command

FLIPPED_SIGNS = [-1, 1, 1, 1, 1, 1]
SITE_SEEDS = range(100, 112)
POOL_CONFIGURATION = """
public_logs = "public"
logs = { camera = ["top", "wrist"], frame_size = [6, 10] }
model = { feature_width = 64, action_feature_width = 16, hidden_width = 64 }
"""


def write_centered_logs(root, seeds, signs=1, order=range(6), cameras=("top", "wrist"), offset=0.0):
    """Each action column has the mean `offset` before `signs` apply."""
    episodes = [
        {name: episode[name] for name in cameras}
        | {"action": (episode["action"] - episode["action"].mean(axis=0) + offset)[:, order] * signs}
        for episode in map(create_episode, seeds)
    ]
    return write_lerobot_episodes(root, episodes, {"action": JOINTS})


def create_pool(path, cameras=("top", "wrist")):
    """Return the stem, and the quarter of the public episodes that a pool publishes."""
    logs = open_logs(path, LogOptions(camera=cameras, frame_stride=1, frame_size=(6, 10)))
    _, stem, episodes = read_public_data(logs, MODEL_PRESETS["small"])
    return stem, split_public_data(PublicData(stem, episodes), 1).validation


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    return create_pool(write_centered_logs(tmp_path_factory.mktemp("logs") / "public", range(8)))


def check_logs(path, pool, action_map=None, **options):
    stem, public = pool
    logs = open_logs(path, LogOptions(frame_stride=1, **options), allow_any_camera=True)
    with closing(LogSource(logs, stem)) as source:
        source.fill_cache(10**6, b"")
        source.check_action_signs(public, action_map)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="flipped-sign-or-swapped-arms: one episode is too little evidence"
)
@pytest.mark.parametrize("changes", [{"signs": FLIPPED_SIGNS}, {"order": SWAPPED_ORDER}], ids=["sign", "arms"])
def test_changed_actions_of_the_only_public_episode_are_refused(tmp_path, changes):
    pool = create_pool(write_centered_logs(tmp_path / "public", [0], cameras=["top"]), ("top",))
    check_logs(tmp_path / "public", pool)
    with pytest.raises(MismatchError, match="are ambiguous"):
        check_logs(write_centered_logs(tmp_path / "site", [0], cameras=["top"], **changes), pool)


@pytest.mark.parametrize("index", range(6))
def test_flipped_sign_without_a_state_is_refused_until_the_operator_chooses(tmp_path, pool, index):
    path = write_centered_logs(tmp_path / "site", SITE_SEEDS, np.roll(FLIPPED_SIGNS, index))
    with pytest.raises(MismatchError, match=f'add "{JOINTS[index]}" = -1 to `action_scale`'):
        check_logs(path, pool)
    check_logs(path, pool, action_scale={JOINTS[index]: -1})
    check_logs(path, pool, assume=("actions_as_logged",))


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="flipped-sign-or-swapped-arms: no frame depends on the column"
)
def test_flipped_sign_of_an_arm_that_no_camera_shows_is_refused(tmp_path):
    pool = create_pool(write_centered_logs(tmp_path / "public", range(2), cameras=["top"]), ("top",))
    with pytest.raises(MismatchError):
        check_logs(write_centered_logs(tmp_path / "site", SITE_SEEDS, FLIPPED_SIGNS[::-1], cameras=["top"]), pool)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="flipped-sign-or-swapped-arms: 12 clips are too little evidence"
)
def test_flipped_sign_of_a_centered_command_in_six_episodes_is_refused(tmp_path, pool):
    with pytest.raises(MismatchError):
        check_logs(write_centered_logs(tmp_path / "site", SITE_SEEDS[:6], FLIPPED_SIGNS), pool)


def test_swapped_arms_that_move_alike_are_refused_until_they_are_renamed(tmp_path, pool):
    path = write_centered_logs(tmp_path / "site", SITE_SEEDS, order=SWAPPED_ORDER)
    with pytest.raises(MismatchError, match=r"\(left_shoulder, left_elbow, left_wrist\) and \(right_.* are swapped"):
        check_logs(path, pool)
    check_logs(path, pool, rename={JOINTS[index]: JOINTS[other] for index, other in enumerate(SWAPPED_ORDER)})


def test_flipped_sign_beyond_the_clipping_of_the_stem_is_refused(tmp_path):
    pool = create_pool(write_centered_logs(tmp_path / "public", range(8), offset=2.0))
    with pytest.raises(MismatchError, match="left_shoulder has a flipped sign"):
        check_logs(write_centered_logs(tmp_path / "site", SITE_SEEDS, FLIPPED_SIGNS, offset=2.0), pool)


def write_panning_logs(path, seed, episode_count):
    """The action moves a camera over a periodic texture, so its effect on a pixel depends on the position."""
    generator, texture = np.random.default_rng(seed), np.random.default_rng(0)
    frequencies, phases = texture.normal(0, 0.12, (3, 4, 2)), texture.uniform(0, 6.28, (3, 4))
    grid = np.stack(np.meshgrid(np.arange(32), np.arange(32), indexing="ij"), -1)
    with h5py.File(path, "w") as file:
        for index in range(episode_count):
            actions = generator.uniform(-1, 1, (120, 2))
            positions = generator.uniform(0, 200, 2) + 2 * (actions.cumsum(axis=0) - actions)
            angles = np.einsum("thwd,ckd->thwck", grid + positions[:, None, None], frequencies) + phases
            file[f"data/demo_{index}/obs/top_image"] = (128 + 30 * np.sin(angles).sum(-1)).astype(np.uint8)
            file[f"data/demo_{index}/actions"] = actions
    return path


@pytest.mark.parametrize(
    ("public_seed", "seed", "episode_count"), [(0, 99, 6), (1, 5115, 6), *((0, seed, 1) for seed in range(88, 92))]
)
def test_correct_actions_at_other_positions_of_the_scene_are_accepted(tmp_path, public_seed, seed, episode_count):
    logs = open_logs(write_panning_logs(tmp_path / "public.hdf5", public_seed, 12))
    _, stem, episodes = read_public_data(logs, MODEL_PRESETS["small"])
    with closing(LogSource(open_logs(write_panning_logs(tmp_path / "site.hdf5", seed, episode_count)), stem)) as source:
        source.fill_cache(10**6, b"")
        source.check_action_signs(split_public_data(PublicData(stem, episodes), 1).validation)


def write_gripper_logs(path, seed, closed_share, sign=1, is_gripper_visible=True):
    """The first column is 1 for a closed gripper and -1 for an open one. The state has the `sign` of the command."""
    generator = np.random.default_rng(seed)
    patterns = np.sin(0.5 * np.indices((24, 24))) * np.array([is_gripper_visible, 1])[:, None, None]
    with h5py.File(path, "w") as file:
        for index in range(12):
            gripper = np.where(generator.random(26) < closed_share, 1.0, -1.0).repeat(5)
            actions = np.stack([gripper, generator.normal(0, 0.3, 130)], axis=1)
            positions = np.roll(actions, 1, axis=0)
            frames = 128 + 40 * np.tensordot(positions, patterns, 1) + generator.normal(0, 1, (130, 24, 24))
            file[f"data/demo_{index}/obs/top_image"] = frames.astype(np.uint8)[..., None].repeat(3, axis=-1)
            file[f"data/demo_{index}/obs/pose"] = positions * [sign, 1]
            file[f"data/demo_{index}/actions"] = actions * [sign, 1]
    return path


def check_gripper_logs(directory, closed_share, sign, is_gripper_visible):
    """The public task closes the gripper in 10% of the frames."""
    public_path = write_gripper_logs(directory / "public.hdf5", 0, 0.1, 1, is_gripper_visible)
    logs = open_logs(public_path, LogOptions(frame_stride=1, state=("pose",)))
    _, stem, episodes = read_public_data(logs, MODEL_PRESETS["small"])
    site_path = write_gripper_logs(directory / "site.hdf5", 1, closed_share, sign, is_gripper_visible)
    check_logs(site_path, (stem, split_public_data(PublicData(stem, episodes), 1).validation), state=("pose",))


@pytest.mark.parametrize(
    "is_gripper_visible",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=MismatchError, reason="other-task-resembles-flipped-sign: no image confirms it"
            ),
        ),
    ],
)
def test_task_with_the_opposite_mean_command_is_accepted(tmp_path, is_gripper_visible):
    check_gripper_logs(tmp_path, 0.9, 1, is_gripper_visible)


@pytest.mark.parametrize("is_gripper_visible", [True, False])
def test_command_that_is_flipped_together_with_its_state_is_refused(tmp_path, is_gripper_visible):
    with pytest.raises(MismatchError, match="has a flipped sign"):
        check_gripper_logs(tmp_path, 0.1, -1, is_gripper_visible)


def test_one_flipped_data_set_among_correct_ones_is_named(tmp_path, pool):
    write_centered_logs(tmp_path / "north", range(100, 116))
    check_logs(tmp_path, pool)
    write_centered_logs(tmp_path / "south", range(120, 132), FLIPPED_SIGNS)
    with pytest.raises(MismatchError, match=f"the actions of {tmp_path / 'south'} are ambiguous"):
        check_logs(tmp_path, pool)


def test_action_rotation_resolves_only_the_columns_that_it_corrects(tmp_path, pool):
    projection = pool[0].action_projection.astype(np.float64)
    action_map = np.linalg.pinv(projection) @ np.diag(FLIPPED_SIGNS) @ projection
    check_logs(write_centered_logs(tmp_path / "first", SITE_SEEDS, FLIPPED_SIGNS), pool, action_map)
    with pytest.raises(MismatchError, match="If left_elbow has a flipped sign"):
        check_logs(write_centered_logs(tmp_path / "both", SITE_SEEDS, [-1, -1, 1, 1, 1, 1]), pool, action_map)


@pytest.mark.slow
async def test_site_with_a_flipped_sign_submits_nothing_until_its_scale_is_applied(tmp_path):
    write_centered_logs(tmp_path / "public", range(8))
    arguments = "--quorum", 1, "--interval-s", 0, "--deadline-s", 5, "--local-steps", 100
    (config_path := tmp_path / "pool.toml").write_text(POOL_CONFIGURATION)
    await run_command("pool", "init", tmp_path / "pool", "--config", config_path, *arguments)
    # The site holds two episodes out, and trains on 28 clips.
    logs, site = write_centered_logs(tmp_path / "logs", range(100, 116), FLIPPED_SIGNS), tmp_path / "site"
    async with LocalCluster(tmp_path / "pool"):
        await run_command("pool", "enroll", "north", "-c", tmp_path / "pool/admin", "--output-directory", tmp_path)
        [invitation] = tmp_path.glob("north-*")
        await run_command("site", "join", invitation, "-d", site, "--data", logs, "--min-transition-count", 0)
        path = site / "site.toml"  # With held-out episodes, an action rotation would correct the sign.
        path.write_text(path.read_text().replace("\ndata =", "\naction_rotation = false\ndata =", 1))
        await run_site(site, round_count=1)
        entry = read_history(site).entries[-1]
        assert entry.receipt is None and "left_shoulder has a flipped sign" in entry.error_message
        path.write_text(path.read_text().replace("[logs]\n", "[logs]\naction_scale = { left_shoulder = -1 }\n"))
        await run_command("site", "apply", "-d", site)
        await run_site(site, round_count=1)
        assert read_history(site).entries[-1].receipt is not None
