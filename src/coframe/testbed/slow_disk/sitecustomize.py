"""Python imports this at start-up in the processes that have the variables of ``build_environment``."""

import os
from pathlib import Path

from coframe.testbed.slow_disk import RATE_PATH_VARIABLE, install_rate_limit

install_rate_limit(Path(os.environ[RATE_PATH_VARIABLE]))
