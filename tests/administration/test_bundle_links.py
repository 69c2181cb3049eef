"""An export links blobs from the directories of running nodes, which change meanwhile."""

import os

from coframe.replay.bundle import _index_files_by_digest


def test_directory_that_a_node_deletes_during_the_listing_is_skipped(tmp_path, monkeypatch):
    (deleted_directory := tmp_path / "deleted").mkdir()
    (path := tmp_path / f"{'a' * 64}-1.k1").write_bytes(b"a")
    scan_directory = os.scandir

    def scan_unless_deleted(directory):
        if os.fspath(directory) == str(deleted_directory):
            raise FileNotFoundError(directory)
        return scan_directory(directory)

    with monkeypatch.context() as patch:
        patch.setattr(os, "scandir", scan_unless_deleted)
        assert _index_files_by_digest([tmp_path]) == {"a" * 64: [path]}
