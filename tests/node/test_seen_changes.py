"""The file in which a node keeps the administrators' changes that no opening has used."""

from coframe.node.state.seen_changes import SeenChange, SeenChangeFile
from coframe.protocol.pool_log import Epoch


async def test_changes_outlast_the_process_and_a_faulty_file_is_no_error(tmp_path):
    path, changes = tmp_path / "seen-changes.json", {"1": SeenChange(Epoch(1, 2, "a" * 64), "b" * 64)}
    assert await SeenChangeFile(path).read_changes() == {}
    await SeenChangeFile(path).write_changes(changes)
    assert await SeenChangeFile(path).read_changes() == changes
    path.write_bytes(path.read_bytes()[:-10])
    assert await SeenChangeFile(path).read_changes() == {}
    await SeenChangeFile(path / "absent").write_changes(changes)
