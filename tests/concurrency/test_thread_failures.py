import subprocess
import sys

PROGRAM = """
import sys, threading
from coframe.concurrency.thread_failures import exit_on_thread_failure

class Finalized:
    def __del__(self):
        raise MemoryError("in a finalizer")

class FailingThread(threading.Thread):
    def _bootstrap(self):
        raise MemoryError("in a new thread")

exit_on_thread_failure()
Finalized()
FailingThread().start()
"""


def test_process_exits_if_a_new_thread_dies_and_not_for_another_ignored_error():
    result = subprocess.run([sys.executable, "-c", PROGRAM], capture_output=True, text=True, timeout=120, check=False)
    assert result.returncode == 1
    assert "MemoryError: in a finalizer" in result.stderr
    assert "MemoryError: in a new thread" in result.stderr
