from pathlib import Path

import pytest

from coframe.protocol.errors import IntegrityError
from coframe.testbed.history import read_history


def test_truncated_history_names_the_line(tmp_path: Path) -> None:
    path = tmp_path / "history.jsonl"
    path.write_text('{"event":"uploads_released","time_s":1,"round":1}\n{"event":"uplo')
    with pytest.raises(IntegrityError, match="line 2"):
        list(read_history(path))
