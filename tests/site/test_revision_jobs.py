from contextlib import ExitStack, closing
from unittest.mock import Mock

from coframe.aggregation.assets import decode_assets
from coframe.datasets import LogSource, open_logs
from coframe.site.revision_jobs import _export_tuned


def test_tuning_waits_for_the_transitions_that_a_start_is_loading(pool, logs_path, tmp_path, monkeypatch):
    stem, tuned_counts = decode_assets(pool.blobs[pool.config.assets.digest]).stem, []
    with closing(LogSource(open_logs(logs_path), stem)) as source, ExitStack() as suspension:

        def release_and_wait(wait_for_refill=source.wait_for_refill):
            suspension.close()
            wait_for_refill()

        def record_count():
            tuned_counts.append(source.cached_count)
            return Mock(tuned_ratio=0.5)

        partial_count = source.fill_cache(1, b"first clip")
        suspension.enter_context(source.suspend_refill())  # The loading continues only once a caller waits for it.
        source.start_filling(source.transition_count, b"other clips")
        monkeypatch.setattr(source, "wait_for_refill", release_and_wait)
        model = Mock(source=source, fine_tune=record_count, encode_export=lambda *_: b"", revision=1)
        _export_tuned(model, "pool", "revision", tmp_path / "tuned")
        release_and_wait()
        assert source.cached_count > partial_count
        assert tuned_counts == [source.cached_count]


def test_tuning_loads_the_transitions_of_a_site_that_has_declined_its_round(pool, logs_path, tmp_path):
    stem, tuned_counts = decode_assets(pool.blobs[pool.config.assets.digest]).stem, []
    with closing(LogSource(open_logs(logs_path), stem)) as source:

        def record_count():
            tuned_counts.append(source.cached_count)
            return Mock(tuned_ratio=0.5)

        model = Mock(source=source, fine_tune=record_count, encode_export=lambda *_: b"", revision=1)
        _export_tuned(model, "pool", "revision", tmp_path / "tuned")
        assert tuned_counts == [source.fill_cache(source.transition_count, b"all clips")]
