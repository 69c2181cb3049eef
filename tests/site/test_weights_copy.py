from coframe.site.weights import WEIGHTS_FILE_NAME, WeightsFile


def test_copy_replaces_all_of_a_longer_file(tmp_path):
    (tmp_path / WEIGHTS_FILE_NAME).write_bytes(content := bytes(range(200)))
    (copy_path := tmp_path / "copy").write_bytes(b"x" * 10_000)
    weights = WeightsFile(tmp_path)
    weights.load_file()
    weights.copy_file(copy_path)
    assert copy_path.read_bytes() == content
