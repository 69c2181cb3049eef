import subprocess

from coframe.concurrency.processes import build_parent_death_hook


def read_child_timer_slack_ns(**options):
    return int(subprocess.check_output(["cat", "/proc/self/timerslack_ns"], **options))


def test_child_gets_the_requested_timer_slack_or_the_default():
    assert read_child_timer_slack_ns(preexec_fn=build_parent_death_hook(0.002)) == 2_000_000
    assert read_child_timer_slack_ns(preexec_fn=build_parent_death_hook()) == read_child_timer_slack_ns()
