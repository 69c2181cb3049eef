"""How long a member counts as stalled under a new leader."""

from types import SimpleNamespace

from coframe.node.etcd import read_monitor


def test_repeated_elections_of_late_leaders_back_off(monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: now)
    monkeypatch.setattr(read_monitor, "time", clock)
    now, monitor, delays_s = 0, read_monitor.ReadMonitor(), []
    monitor.record_probe_start()
    now = 2
    for term in range(6):
        monitor.record_leader(("leader", str(term)), 0, is_late=True)
        elected_at = now
        while monitor.build_stall(0).duration_ms < 1000:
            now += 1
        delays_s.append(now - elected_at)
    assert delays_s == [0, 0, 1, 3, 7, 15]
