#!/bin/sh
# Usage: test-with-sanitizers.sh DIRECTORY [PYTEST_ARGUMENT...]
# Builds a copy of the package in DIRECTORY with AddressSanitizer and UndefinedBehaviorSanitizer, and runs pytest on it.
set -eu
mkdir -p "$1"
directory=$(cd "$1" && pwd)
shift

flags="-fsanitize=address,undefined -fno-sanitize-recover=all"
CFLAGS="$flags -g1" LDFLAGS="$flags" python setup.py --quiet build --build-base "$directory" --build-lib "$directory/lib" \
    --parallel "$(nproc)"

export PYTHONPATH="$directory/lib"
# The interpreter is not instrumented, so the runtime must be loaded first. It needs libstdc++ to intercept exceptions.
export LD_PRELOAD="$(cc -print-file-name=libasan.so) $(cc -print-file-name=libstdc++.so)"
export ASAN_OPTIONS=detect_leaks=0
export PYTHONMALLOC=malloc # Python's own allocator would hide an access beyond a small buffer.
python -c 'import sys, coframe.audit._native as module; assert module.__file__.startswith(sys.argv[1])' "$directory"
# A sanitizer writes its report to the standard error descriptor, and then ends the process.
exec python -m pytest --capture=sys "$@"
