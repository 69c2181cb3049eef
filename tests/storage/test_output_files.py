"""A command replaces only a file that starts as its own output does."""

import numpy as np
import pytest
import safetensors.numpy

from coframe.cli.pool.read_token import TOKEN_PREFIX, TOKEN_SIGNATURE
from coframe.protocol.errors import CoframeError
from coframe.storage.output_files import MODEL_EXPORT_SIGNATURE, write_output_file

EXPORT = safetensors.numpy.save({"weight": np.zeros(1)}, {"a": "b", "coframe_format": "coframe world model 2"})


@pytest.mark.parametrize(
    ("signature", "output"),
    [(MODEL_EXPORT_SIGNATURE, EXPORT), (b"a,b\n", b"a,b\n1,2\n"), (TOKEN_SIGNATURE, f"{TOKEN_PREFIX}abc".encode())],
    ids=["model", "table", "token"],
)
def test_file_that_only_contains_an_output_is_kept(tmp_path, signature, output):
    path, archive = tmp_path / "output", b"notes or an archive's header\n" + output
    for _ in range(2):
        write_output_file(path, output, signature)
    path.write_bytes(archive)
    with pytest.raises(CoframeError, match="is not an earlier output"):
        write_output_file(path, output, signature)
    assert path.read_bytes() == archive
