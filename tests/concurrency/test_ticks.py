from types import SimpleNamespace

import pytest

from coframe.concurrency import ticks


@pytest.mark.parametrize(("now", "expected_s"), [(100.1, 0.15), (100.25, 0.25), (100.249, 0.251), (100.24, 0.01)])
def test_delay_ends_at_the_next_tick_and_an_early_timer_skips_its_own(monkeypatch, now, expected_s):
    monkeypatch.setattr(ticks, "time", SimpleNamespace(time=lambda: now))
    assert ticks.get_tick_delay(0.25) == pytest.approx(expected_s)
