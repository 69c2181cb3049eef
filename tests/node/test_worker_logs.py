import json
import subprocess
import sys


def test_error_that_a_library_logs_is_a_json_line():
    program = (
        "import logging; from coframe.node.workers.worker import configure_process; configure_process('info'); "
        "logging.getLogger('aiohttp.server').error('Error handling %s', 'request', exc_info=OSError('reset'))"
    )
    [line] = subprocess.run([sys.executable, "-c", program], capture_output=True, check=True).stderr.splitlines()
    event = json.loads(line)
    assert (event["level"], event["message"], event["exception"]) == (
        "error",
        "Error handling request",
        "OSError: reset",
    )
