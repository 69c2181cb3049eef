"""The format versions. ``get_round_format`` is the only switch between them."""

from coframe.formats.round_format import RoundFormat
from coframe.formats.version1.definition import VERSION_1
from coframe.formats.version2 import VERSION_2
from coframe.formats.version3 import VERSION_3
from coframe.formats.version4 import VERSION_4
from coframe.formats.version5 import VERSION_5
from coframe.formats.version6 import VERSION_6

__all__ = ["RoundFormat", "get_round_format"]

_FORMATS: dict[int, RoundFormat] = {
    entry.version: entry for entry in (VERSION_1, VERSION_2, VERSION_3, VERSION_4, VERSION_5, VERSION_6)
}


def get_round_format(version: int) -> RoundFormat:
    """``version`` is that of a round's record, which equals that of its configuration."""
    return _FORMATS[version]
