"""A configuration with a part of another format version cannot be decoded, or fails its format's check."""

from itertools import permutations

import msgspec
import pytest

from coframe.formats import get_round_format
from coframe.protocol.encoding import decode_message, encode_message
from coframe.protocol.errors import CoframeError
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import PoolConfig
from coframe.simulation.genesis import create_open_config
from tests.release.vectors import POOL_CONFIG

CONFIGS = {1: POOL_CONFIG} | {
    version: create_open_config(MODEL_PRESETS["small"], Recipe(), format_version=version) for version in (2, 3)
}


def check_fields(fields):
    config = decode_message(encode_message(fields), PoolConfig)
    get_round_format(config.version).check_config(config)


@pytest.mark.parametrize(("version", "other"), list(permutations(CONFIGS, 2)))
def test_part_of_another_version_is_refused(version, other):
    fields, other_fields = (msgspec.to_builtins(CONFIGS[key]) for key in (version, other))
    check_fields(fields)
    names = ["version", "gates"] if (version, other) != (2, 1) else ["version"]  # Version 2 has optional gates.
    # The counts of version 3 are also a policy of version 2, which has only one more.
    names += ["audit"] * ((version, other) != (2, 3)) + ["model"] * (1 in (version, other))
    for name in names + ["recipe", "delta_access"] * (version == 1):
        with pytest.raises(CoframeError, match="format version"):
            check_fields(fields | {name: other_fields[name]})
