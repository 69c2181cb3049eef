"""No test leaves real-time priority to the next one, whose etcd could then starve every other process."""

import subprocess
import sys

from tests.deployment.test_skips import REPOSITORY

TESTS = """
import os

import numpy as np

from tests.logs.bag_writers import encode_video

INITIAL_POLICY = os.sched_getscheduler(0)

def test_encoder():
    assert encode_video(np.zeros((2, 64, 64, 3), np.uint8), "libsvtav1")

def test_policy():
    assert os.sched_getscheduler(0) == INITIAL_POLICY
"""


def test_av1_encoder_changes_no_later_scheduling_policy(tmp_path):
    (path := tmp_path / "test_policy.py").write_text(TESTS)
    command = [sys.executable, "-m", "pytest", "-p", "tests.conftest", "-p", "no:cacheprovider", path]
    assert "2 passed" in subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True, check=False).stdout
