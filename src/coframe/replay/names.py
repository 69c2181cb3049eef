"""Lists of names in messages. `pool status` imports this, so it must not import NumPy."""

from collections.abc import Collection, Iterable

MAX_LISTED_NAMES = 10


def join_names(names: Iterable[str]) -> str:
    """A name with a comma is quoted, so that it does not read as two."""
    return ", ".join(f'"{name}"' if ", " in name else name for name in names)


def format_names(names: Collection[str]) -> str:
    omitted_count = len(names) - MAX_LISTED_NAMES
    return join_names(sorted(names)[:MAX_LISTED_NAMES]) + (f" and {omitted_count} more" if omitted_count > 0 else "")
