"""What users stored with a release opens in every later one. Never regenerate an archive or change its hashes."""

from unittest.mock import patch

import numpy as np
import pytest
import safetensors.numpy

from coframe.aggregation.assets import decode_assets, encode_assets
from coframe.cli.model import export_revision
from coframe.model.world_model import WorldModel
from coframe.protocol.encoding import decode_message, hash_bytes, hash_message
from coframe.protocol.errors import IntegrityError
from coframe.protocol.pool_config import PoolConfig
from coframe.replay.bundle import Bundle
from coframe.replay.verification import replay_bundle
from coframe.site.site_frame import align_to_site_frame
from coframe.site.state import SiteStore, read_history
from coframe.site.work_directory import WorkDirectoryBuilder, get_work_directory
from coframe.storage.record_file import RecordVersionError, write_record
from tests.release.stored_pool import REVISION_HASHES, extract_archive
from tests.release.vectors import read_vector
from tests.site.user_files import USER_FILE_NAMES, write_user_files


@pytest.fixture(params=REVISION_HASHES)
def stored_state(request, tmp_path):
    extract_archive(request.param, tmp_path)
    return tmp_path, REVISION_HASHES[request.param]


async def test_bundle_replays(stored_state):
    directory, expected_hashes = stored_state
    assert (await replay_bundle(directory / "bundle")).revision_hashes == expected_hashes[:2]


@pytest.mark.parametrize("stored_state", ["v1"], indirect=True)
@pytest.mark.parametrize("user_file_names", [(), USER_FILE_NAMES])
@pytest.mark.parametrize("is_interrupted", [False, True])
def test_only_the_files_of_the_release_move_to_the_work_directory(stored_state, user_file_names, is_interrupted):
    directory = stored_state[0] / "site"
    user_files = write_user_files(directory, user_file_names)
    kept_paths = {*user_files, directory / "state.json", directory / "credentials.json"}
    expected = {
        path if path in kept_paths else get_work_directory(directory) / path.relative_to(directory): path.read_bytes()
        for path in directory.rglob("*")
        if path.is_file()
    }
    assert len(read_history(directory).entries) == (0 if user_files else 1)
    if is_interrupted:
        with (
            patch.object(WorkDirectoryBuilder, "commit", side_effect=KeyboardInterrupt),
            pytest.raises(KeyboardInterrupt),
        ):
            SiteStore(directory)
    SiteStore(directory).close()
    assert {
        path: content for path in directory.rglob("*") if path.is_file() and (content := path.read_bytes())
    } == expected


def hash_tensors(data: bytes) -> bytes:
    """Hash the content of a safetensors file, whose header has no fixed order."""
    tensors = sorted(safetensors.numpy.load(bytes(data)).items())
    parts = (f"{name} {tensor.dtype} {list(tensor.shape)}\n".encode() + tensor.tobytes() for name, tensor in tensors)
    return hash_bytes(b"".join(parts)).encode()


def raise_tensor_version(data: bytes) -> bytes:
    return safetensors.numpy.save(safetensors.numpy.load(bytes(data)) | {"version": np.array([2], np.int32)})


@pytest.mark.parametrize("stored_state", ["v1"], indirect=True)
def test_tensor_files_match_their_vectors(stored_state):
    directory, _ = stored_state
    bundle = Bundle(directory / "bundle")
    revision = bundle.revisions[1].message
    config = decode_message(bundle.read_blob(revision.config), PoolConfig)
    assets = decode_assets(bundle.read_blob(config.assets))
    assert hash_tensors(encode_assets(assets)) == read_vector("README", "assets")
    with pytest.raises(IntegrityError, match=r"version \[2\], expected 1"):
        decode_assets(raise_tensor_version(encode_assets(assets)))

    anchor_path = directory / "frame-anchor.json"
    weights = np.frombuffer(bundle.read_blob(revision.weights), np.int32)
    align_to_site_frame(directory, config.model, assets, weights)
    assert hash_bytes(anchor_path.read_bytes()).encode() == read_vector("README", anchor_path.name)
    write_record(anchor_path, {}, version=2)
    with pytest.raises(RecordVersionError, match="version 2, expected 1"):
        align_to_site_frame(directory, config.model, assets, weights)

    model_path = directory / "model.safetensors"
    export_revision(model_path, None, bundle.directory, 1, as_json=False)
    assert hash_tensors(model_path.read_bytes()) == read_vector("README", model_path.name)
    assert WorldModel.load(model_path).metadata["revision_hash"] == hash_message(revision)
    model_path.write_bytes(model_path.read_bytes().replace(b"coframe world model 2", b"coframe world model 9"))
    with pytest.raises(IntegrityError, match="coframe_format 'coframe world model 9'"):
        WorldModel.load(model_path)
