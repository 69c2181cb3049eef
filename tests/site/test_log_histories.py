"""Random histories of sampled logs under a running daemon. The traces show what each receipt was trained on."""

import asyncio
from collections import Counter

import h5py
import numpy as np
import pytest
from obstore.store import S3Store

from coframe.datasets import LogOptions, source
from coframe.datasets.store import parse_source
from coframe.datasets.transition_buffer import TransitionBuffer
from coframe.site.site_logs import SiteLogs
from coframe.site.state import read_history
from tests.logs import test_sampled_properties
from tests.logs.test_large_logs import lower_limits
from tests.logs.test_sampled_properties import BUFFER_SIZE, NAMED_COUNT, OPERATIONS, Recordings
from tests.logs.test_store_logs import clear_caches, proxy, server  # noqa: F401 (Fixtures.)
from tests.logs.writers import write_random_logs
from tests.site.mock_pool import wait_until
from tests.site.test_agent import start_agent
from tests.storage.blobs.s3_server import BUCKET

pytestmark = pytest.mark.slow

SEED_RADIX = 16


def write_tagged_logs(path, episode_count, frame_count, seed):
    """The first two action columns are the digits of `seed`."""
    write_random_logs(path, episode_count, frame_count, seed)
    with h5py.File(path, "a") as file:
        actions = file["data/demo_0/actions"]
        actions[:] = np.column_stack([np.tile(divmod(seed, SEED_RADIX), (frame_count, 1)), np.rint(60 * actions[:, 2])])


def decode_seeds(stem, action_features):
    levels = action_features.reshape(-1, stem.action_feature_width) @ np.linalg.pinv(stem.action_projection)
    return set((np.rint(levels / stem.action_scale + stem.action_center)[:, :2] @ [SEED_RADIX, 1]).astype(int).tolist())


@pytest.mark.parametrize(("seed", "uses_store", "is_named"), [(3, False, False), (4, True, True)])
async def test_each_round_has_a_receipt_for_present_training_episodes(
    pool,
    pool_assets,
    site_directory,
    tmp_path,
    monkeypatch,
    server,  # noqa: F811
    proxy,  # noqa: F811
    seed,
    uses_store,
    is_named,
):
    def complete_rescan(logs, start_rescan=SiteLogs.rescan_if_due):
        """A real pool's interval leaves the time for the refill and the rescan."""
        try:
            if not proxy.is_failing and (current := logs._source) is not None:
                current.wait_for_refill()
                if current.held_out_episode_count:
                    held_out.update(decode_seeds(stem, current.sample_held_out(10**6, 1, b"").action_features))
            start_rescan(logs)
            if logs._rescan is not None and not proxy.is_failing:
                logs._rescan.thread.join()
        finally:
            is_idle.append(True)

    async def restart_site():
        for task in agents:
            task.cancel()
        await asyncio.gather(*agents, return_exceptions=True)
        is_idle.clear()
        settings = {"rescan_interval_h": 1e-9, "action_rotation": False, "camera_adapter": False, "thread_count": 1}
        agents[:] = [start_agent(site_directory, None, data=sources, logs=options, **settings)]
        await wait_until(lambda: is_idle or agents[0].done())

    async def train_round():
        number = pool.open_round().round_number
        is_idle.clear()
        await wait_until(lambda: pool.is_audited(number) or agents[0].done())
        [path] = site_directory.rglob("actions.bin")
        trained.update(seeds := decode_seeds(stem, np.fromfile(path, np.int16)))
        pool.end_round(is_published=False)
        await wait_until(lambda: is_idle)
        assert read_history(site_directory).entries[-1].receipt is not None
        assert held_out.isdisjoint(trained)
        return seeds

    def choose_directory(prefix=""):
        names = (name for name in recordings.seeds_by_directory if name.startswith(prefix) and "test" not in name)
        return generator.choice(sorted(names))

    monkeypatch.setattr(test_sampled_properties, "write_random_logs", write_tagged_logs)
    monkeypatch.setattr(SiteLogs, "rescan_if_due", complete_rescan)
    monkeypatch.setattr(source, "MINIMUM_TRANSITION_COUNT", 256)
    monkeypatch.setattr(source, "TransitionBuffer", lambda _: TransitionBuffer(BUFFER_SIZE))
    lower_limits(monkeypatch, 32)
    generator, prefix, stem, agents, is_idle = np.random.default_rng(seed), tmp_path.name, pool_assets.stem, [], []
    bucket = S3Store(BUCKET, prefix=prefix, config=server.options, client_options={"allow_http": True})
    recordings, parents = Recordings(tmp_path / "logs", bucket), ("local", "store")[: 1 + uses_store]
    for index in range(6):
        recordings.add_directory(f"{parents[index % len(parents)]}/{index}")
    recordings.add_directory(named_directory := "local/test", NAMED_COUNT)
    sources = (tmp_path / "logs/local", parse_source(f"s3://{BUCKET}/{prefix}/store"))[: len(parents)]
    options = LogOptions(held_out=("test",) if is_named else ())
    trained, held_out = set(), set(recordings.seeds_by_directory[named_directory] if is_named else ())
    try:
        await restart_site()
        await train_round()
        for index, operation in enumerate(generator.permutation(OPERATIONS), 6):
            earlier_seeds = recordings.list_seeds()
            if operation == "add":
                for parent in parents:
                    recordings.add_directory(f"{parent}/{index}")
            elif operation == "delete":
                recordings.delete_directory(choose_directory(parents[-1]))
            elif operation == "rename":
                recordings.rename_directory(choose_directory())
            elif operation == "rename named":
                recordings.rename_directory(named_directory)
                named_directory += "x"
            elif operation == "link":
                (recordings.root / "local/latest").symlink_to(recordings.root / named_directory)
            elif uses_store:
                proxy.is_failing = True
                for _ in range(2):
                    assert await train_round() <= recordings.list_seeds()
                proxy.is_failing = False
            clear_caches(monkeypatch)
            if generator.random() < 0.5:
                await restart_site()
            else:  # The rescan follows this round.
                assert await train_round() <= earlier_seeds | recordings.list_seeds()
            assert await train_round() <= recordings.list_seeds()
        counts = Counter()
        for _ in range(12):
            counts.update(await train_round())
    finally:
        agents[0].cancel()
        await asyncio.gather(*agents, return_exceptions=True)
    training_seeds = recordings.list_seeds() - held_out
    assert held_out and counts.keys() <= training_seeds and len(counts) > 0.6 * len(training_seeds)
    for name, seeds in recordings.seeds_by_directory.items():
        if name != named_directory:
            expected_count = counts.total() * len(training_seeds.intersection(seeds)) / len(training_seeds)
            assert 0.3 * expected_count < sum(counts[item] for item in seeds) < 2 * expected_count
