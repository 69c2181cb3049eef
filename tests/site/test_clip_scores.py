"""``site evaluate`` scores every window, or states its sample and the sampling error."""

import json

import numpy as np
import pytest

from coframe.site.clip_scores import ClipRatios, Estimate, estimate_ratio
from tests.logs.writers import write_random_logs
from tests.site.test_commands import run_command


@pytest.mark.parametrize("sample_count", [30, 150])
def test_standard_error_is_the_deviation_between_samples(sample_count):
    generator = np.random.default_rng(0)
    divisors = generator.gamma(2, size=200)
    errors = divisors * generator.uniform(0.1, 0.9, 200)
    samples = (generator.choice(200, sample_count, replace=False) for _ in range(1000))
    values, standard_errors = np.array([estimate_ratio(errors[rows], divisors[rows], 200) for rows in samples]).T
    assert standard_errors.mean() == pytest.approx(values.std(), rel=0.1)
    assert estimate_ratio(errors, divisors, 200) == (errors.sum() / divisors.sum(), 0)
    assert estimate_ratio(errors[:1], divisors[:1], 200).standard_error is None


async def test_only_a_score_of_every_window_is_titled_all_episodes(site_directory, tmp_path):
    write_random_logs(path := tmp_path / "other.hdf5", 40, frame_count=69)
    arguments = "site", "evaluate", "-d", site_directory, "--data", path
    assert "All selected episodes" in await run_command(*arguments)
    (complete,) = json.loads(await run_command(*arguments, "--json"))
    assert (complete["window_count"], complete["is_sample"], complete["one_step_standard_error"]) == (40 * 64, False, 0)
    output = await run_command(*arguments, "--max-window-count", 640)
    assert "A sample of the selected episodes" in output and "640 random windows of 2,560; ±" in output
    (sample,) = json.loads(await run_command(*arguments, "--max-window-count", 640, "--json"))
    for name in ("one_step", "five_step"):
        difference = abs(sample[f"{name}_ratio"] - complete[f"{name}_ratio"])
        assert 0 < difference < 4 * sample[f"{name}_standard_error"]


def test_shuffled_actions_are_compared_with_the_rotated_ones():
    unrotated = Estimate(1.25, 0)
    assert ClipRatios(unrotated, unrotated, 1.25, 0.5, 0.25).action_gap == 0.75
    assert ClipRatios(unrotated, unrotated, 1.25, None, None).action_gap == 0
