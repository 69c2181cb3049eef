"""Runs a case script while its sites can keep no round copies, which could otherwise hide a loss on the nodes.

Usage: without_round_copies.py SCRIPT [ARGUMENT ...]. It exits with the script's code, or with 2 if no site was found.
A regular file replaces each site's directory of copies. A site ignores the resulting I/O errors.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

POLL_INTERVAL_S = 0.25

with tempfile.TemporaryDirectory(prefix="") as directory:
    blocked_paths = set[Path]()
    with subprocess.Popen([sys.executable, "-B", *sys.argv[1:]], env=os.environ | {"TMPDIR": directory}) as script:
        while script.poll() is None:
            with suppress(OSError):
                for work_directory in Path(directory).glob("*/*/.coframe-work"):
                    if not (path := work_directory / "kept-rounds").is_file():
                        shutil.rmtree(path, ignore_errors=True)
                        path.touch()
                        blocked_paths.add(path)
            time.sleep(POLL_INTERVAL_S)
print(f"{len(blocked_paths)} sites kept no round copies")
sys.exit(script.returncode or (0 if blocked_paths else 2))
