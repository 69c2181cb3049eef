"""Python imports this module in each process that has it on its path."""

import sys

from secret_patches import PatchingFinder

sys.meta_path.insert(0, PatchingFinder)
