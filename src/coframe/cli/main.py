"""The entry point of the ``coframe`` command."""

import io
import os
import sys

from coframe.cli.syntax.root import ROOT_GROUP
from coframe.protocol.errors import CoframeError


def main() -> None:
    # Coframe runs its own threads; a BLAS thread pool in each of them only adds contention.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")  # A site name may not fit the terminal's encoding.
    try:
        ROOT_GROUP(prog_name="coframe")
    except (CoframeError, OSError) as error:
        cause = f"{error.filename}: {error.strerror}" if isinstance(error, OSError) and error.filename else error
        print(f"error: {cause}", file=sys.stderr)
        sys.exit(1)
    except MemoryError as error:
        sys.exit(f"error: out of memory: {str(error) or 'an allocation failed'}")
