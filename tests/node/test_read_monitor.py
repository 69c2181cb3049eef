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


def test_election_counts_once_although_its_term_appears_after_its_leader(monkeypatch):
    """``raftTerm`` is that of the last applied entry, so a status can have the new leader with the previous term."""
    monkeypatch.setattr(read_monitor, "time", SimpleNamespace(monotonic=lambda: now))
    now, monitor, durations_ms = 0, read_monitor.ReadMonitor(), []
    monitor.record_probe_start()
    now = 5
    for leadership in [("a", "2"), ("b", "2"), ("b", "3"), ("b", "4")]:
        monitor.record_leader(leadership, 0, is_late=True)
        durations_ms.append(monitor.build_stall(0).duration_ms)
    assert durations_ms == [5000, 5000, 5000, 0]
