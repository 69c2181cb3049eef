"""Keys of ``archive_options`` that obstore does not accept."""

import pytest

from coframe.protocol.errors import CoframeError
from coframe.storage.blobs.archive import open_archive
from coframe.storage.blobs.options import StorageOptions

OPTIONS = {"endpoint": "http://127.0.0.1:1", "access_key_id": "test", "secret_access_key": "test"}


@pytest.mark.parametrize("key", ["allow_http", "timeout", "unknown"])
def test_key_outside_s3_config_is_an_error_that_names_it(key):
    options = StorageOptions(archive_url="s3://bucket/pool", archive_options=OPTIONS | {key: "true"})
    with pytest.raises(CoframeError, match=f"archive_options.*{key}"):
        open_archive(options)
