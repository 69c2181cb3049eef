"""Random histories of sampled logs in a directory and in MinIO. Each frame identifies its episode."""

import shutil
from collections import Counter
from contextlib import ExitStack

import numpy as np
import pytest
from obstore.store import S3Store

from coframe.datasets import LogOptions, source
from coframe.datasets.store import parse_source
from coframe.datasets.transition_buffer import TransitionBuffer
from tests.logs.test_large_logs import FRAME_COUNT, lower_limits
from tests.logs.test_sampled_changes import complete_rescan, open_daemon_logs, read_frames
from tests.logs.test_site_logs import STEM, collect_frames
from tests.logs.test_store_logs import clear_caches, proxy, server  # noqa: F401 (Fixtures.)
from tests.logs.writers import write_random_logs
from tests.storage.blobs.s3_server import BUCKET

pytestmark = pytest.mark.slow

DIRECTORY_SIZE, NAMED_COUNT, ROUND_TRANSITION_COUNT, BUFFER_SIZE = 16, 6, 300, 100_000
OPERATIONS = ("add", "delete", "rename", "rename named", "link", "outage")


class Recordings:
    """Directories of files with one episode each. Those whose name starts with "store" are in the bucket."""

    def __init__(self, root, bucket):
        self.root, self._bucket, self._count = root, bucket, 0
        self.seeds_by_directory, self.seeds_by_frame = {}, {}

    def add_directory(self, name, file_count=DIRECTORY_SIZE):
        self.seeds_by_directory[name] = seeds = range(self._count, self._count + file_count)
        self._count += file_count
        for seed in seeds:
            write_random_logs(path := self.root / f"{name}/{seed}.hdf5", 1, FRAME_COUNT, seed)
            self.seeds_by_frame |= dict.fromkeys(read_frames(path), seed)
            if name.startswith("store"):
                self._bucket.put(f"{name}/{seed}.hdf5", path.read_bytes())

    def delete_directory(self, name):
        shutil.rmtree(self.root / name)
        for seed in self.seeds_by_directory.pop(name):
            if name.startswith("store"):
                self._bucket.delete(f"{name}/{seed}.hdf5")

    def rename_directory(self, name):
        (self.root / name).rename(self.root / (new_name := f"{name}x"))
        self.seeds_by_directory[new_name] = seeds = self.seeds_by_directory.pop(name)
        for seed in seeds if name.startswith("store") else ():
            self._bucket.rename(f"{name}/{seed}.hdf5", f"{new_name}/{seed}.hdf5")

    def list_seeds(self):
        return {seed for seeds in self.seeds_by_directory.values() for seed in seeds}


@pytest.mark.parametrize(("seed", "uses_store", "is_named"), [(0, False, False), (1, False, True), (2, True, True)])
def test_site_trains_on_the_present_training_episodes_only(
    tmp_path,
    monkeypatch,
    server,  # noqa: F811
    proxy,  # noqa: F811
    seed,
    uses_store,
    is_named,
):
    def restart_site():
        stack.close()
        return stack.enter_context(open_daemon_logs(tmp_path, sources, logs=options))

    def train_round():
        current = logs.select_stem(STEM)
        frames = current.sample_transitions(ROUND_TRANSITION_COUNT, generator.bytes(8)).current
        trained.update(seeds := {recordings.seeds_by_frame[frame.tobytes()] for frame in frames})
        assert seeds <= recordings.list_seeds()
        if not proxy.is_failing:
            current.wait_for_refill()
            if current.held_out_episode_count:
                frames = collect_frames(current.sample_held_out(10**6, 5, b""))
                held_out.update(map(recordings.seeds_by_frame.get, frames))
        assert held_out.isdisjoint(trained)
        return seeds

    def choose_directory(prefix=""):
        names = (name for name in recordings.seeds_by_directory if name.startswith(prefix) and "test" not in name)
        return generator.choice(sorted(names))

    generator, prefix = np.random.default_rng(seed), tmp_path.name
    bucket = S3Store(BUCKET, prefix=prefix, config=server.options, client_options={"allow_http": True})
    recordings, parents = Recordings(tmp_path / "logs", bucket), ("local", "store")[: 1 + uses_store]
    for index in range(6):
        recordings.add_directory(f"{parents[index % len(parents)]}/{index}")
    recordings.add_directory(named_directory := "local/test", NAMED_COUNT)
    sources = (tmp_path / "logs/local", parse_source(f"s3://{BUCKET}/{prefix}/store"))[: len(parents)]
    options = LogOptions(held_out=("test",) if is_named else ())
    trained, held_out = set(), set(recordings.seeds_by_directory[named_directory] if is_named else ())
    lower_limits(monkeypatch, 32)
    monkeypatch.setattr(source, "MINIMUM_TRANSITION_COUNT", ROUND_TRANSITION_COUNT)
    monkeypatch.setattr(source, "TransitionBuffer", lambda _: TransitionBuffer(BUFFER_SIZE))
    with ExitStack() as stack:
        logs = restart_site()
        train_round()
        for index, operation in enumerate(generator.permutation(OPERATIONS), 6):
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
                recordings.delete_directory(choose_directory("local"))
                assert complete_rescan(logs).cached_count
                frames = logs.select_stem(STEM)._buffer.sample_transitions(10**4, generator).current
                assert {recordings.seeds_by_frame[frame.tobytes()] for frame in frames} <= recordings.list_seeds()
                proxy.is_failing = False
            clear_caches(monkeypatch)  # An object's status is cached for some seconds.
            if generator.random() < 0.5:
                logs = restart_site()
                train_round()
            complete_rescan(logs)
            train_round()
        # A site that restarts after every round draws from each directory in proportion to its training episodes.
        counts = Counter()
        for _ in range(12):
            logs = restart_site()
            counts.update(train_round())
    training_seeds = recordings.list_seeds() - held_out
    assert len(counts) > 0.7 * len(training_seeds)
    for name, seeds in recordings.seeds_by_directory.items():
        if name != named_directory:
            expected_count = counts.total() * len(training_seeds.intersection(seeds)) / len(training_seeds)
            assert 0.4 * expected_count < sum(counts[item] for item in seeds) < 1.8 * expected_count
