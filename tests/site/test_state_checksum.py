"""The checksums of the fields of `state.json` that the disclosure limits depend on."""

import errno
import json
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
    path.write_text(json.dumps(fields))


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
    with pytest.raises(IntegrityError, match=r"state\.json is damaged: .* checksum"):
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
    with pytest.raises(OSError, match="Input/output error"):
        read_state(site_directory)


def test_state_of_an_earlier_release_has_no_checksum(tmp_path):
    (tmp_path / STATE_FILE_NAME).write_text(
        '{"commitment_times_ms":[1800000000000],"head":null,"last_committed_round":7,"pending":null,"record":null,'
        '"version":1}'
    )
    assert read_state(tmp_path) == SiteState(last_committed_round=7, commitment_times_ms=(1800000000000,))


async def test_checksums_that_a_downgraded_site_carries_along_are_no_damage(pool, site_directory):
    """Release 0.3.0 keeps unknown fields when it ends a round, and when it commits in the next one."""
    await interrupt_audit(pool, site_directory)
    get_copy_path(site_directory).unlink()
    change_fields(site_directory, lambda fields: fields.update(pending=None))
    assert read_state(site_directory).pending is None
    change_fields(
        site_directory, lambda fields: fields.update(record=None, last_committed_round=2, commitment_times_ms=[1, 2])
    )
    assert read_state(site_directory).commitment_times_ms == (1, 2)
