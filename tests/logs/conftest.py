import pytest

from coframe.datasets import Logs


@pytest.fixture
def read_counts(monkeypatch):
    """The number of one-frame transitions in each range of frames that has been decoded."""

    def count_images(logs, episode, frames, *arguments, read_images=Logs.read_images):
        counts.append(len(frames) - 1)
        return read_images(logs, episode, frames, *arguments)

    counts = []
    monkeypatch.setattr(Logs, "read_images", count_images)
    return counts
