"""The checksum of `state.json`, and those with which release 0.4.0 covered some of its fields."""

import errno
import json
from contextlib import nullcontext
from pathlib import Path

import pytest

from coframe.protocol.errors import IntegrityError
from coframe.site.state import STATE_COPY_FILE_NAME, STATE_FILE_NAME, SiteState, read_state
from coframe.site.work_directory import get_work_directory
from tests.site.test_damaged_round_files import resume_audit
from tests.site.test_local_faults import interrupt_audit

CHANGES = {
    "commitment_time": lambda fields: fields.update(commitment_times_ms=[fields["commitment_times_ms"][0] - 10**11]),
    "node_time": lambda fields: fields.update(node_commitment_time_ms=1),
    "transition_count": lambda fields: fields["pending"].update(transition_count=10**6),
    "transition_count_key": lambda fields: fields["pending"].update(other=fields["pending"].pop("transition_count")),
}


def change_fields(directory, change):
    path = directory / STATE_FILE_NAME
    change(fields := json.loads(path.read_bytes()))
    path.write_text(json.dumps(fields, separators=(",", ":")))


def get_copy_path(directory):
    return get_work_directory(directory) / "round-1" / STATE_COPY_FILE_NAME


@pytest.mark.parametrize("field", CHANGES)
async def test_changed_field_is_restored_from_the_copy(pool, site_directory, field):
    await interrupt_audit(pool, site_directory)
    state = read_state(site_directory)
    change_fields(site_directory, CHANGES[field])
    assert read_state(site_directory) == state
    await resume_audit(site_directory)
    pool.verify_audit(1)

    get_copy_path(site_directory).unlink()
    assert read_state(site_directory) == state
    change_fields(site_directory, CHANGES[field])
    with pytest.raises(IntegrityError, match=r"state\.json is corrupt: .* checksum"):
        read_state(site_directory)


async def test_state_with_a_read_error_is_restored_from_the_copy(pool, site_directory, monkeypatch):
    def read_bytes(path, read_intact_file=Path.read_bytes):
        if path.name == STATE_FILE_NAME:
            raise OSError(errno.EIO, "Input/output error")
        return read_intact_file(path)

    await interrupt_audit(pool, site_directory)
    state = read_state(site_directory)
    monkeypatch.setattr(Path, "read_bytes", read_bytes)
    assert read_state(site_directory) == state
    get_copy_path(site_directory).unlink()
    with pytest.raises(IntegrityError, match="Input/output error"):
        read_state(site_directory)


def test_state_of_an_earlier_release_has_no_checksum(tmp_path):
    (tmp_path / STATE_FILE_NAME).write_text(
        '{"commitment_times_ms":[1800000000000],"head":null,"last_committed_round":7,"pending":null,"record":null,'
        '"version":1}'
    )
    assert read_state(tmp_path) == SiteState(last_committed_round=7, commitment_times_ms=(1800000000000,))


@pytest.mark.parametrize(
    ("changes", "is_intact"),
    [
        ({}, True),
        ({"commitment_times_ms": [1700000000000]}, False),
        ({"node_commitment_time_ms": 1}, False),
        ({"last_committed_round": 6}, False),
        # Release 0.3.0 keeps unknown fields when it commits in a later round.
        ({"last_committed_round": 8, "commitment_times_ms": [1, 2]}, True),
    ],
)
def test_checksums_of_the_previous_release_are_verified(tmp_path, changes, is_intact):
    checksums = {
        "round_number": 7,
        "times": "df79cbfc7dd26be7448a85b86ed48fcdc0a03eba803ee0853151024022b622a1",
        "transition_count": "994a8206ccbc1934f10ca427015c6b9e514fa594413de7ed8fe76d5e8cfdb89f",
    }
    fields = {"commitment_times_ms": [1800000000000], "last_committed_round": 7, "version": 1} | changes
    empty_fields = dict.fromkeys(("head", "pending", "record"))
    (tmp_path / STATE_FILE_NAME).write_text(json.dumps(fields | empty_fields | {"checksums": checksums}))
    with nullcontext() if is_intact else pytest.raises(IntegrityError, match="does not match its checksum"):
        assert list(read_state(tmp_path).commitment_times_ms) == fields["commitment_times_ms"]
