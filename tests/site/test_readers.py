"""A site's list of readers, and its record of their changes."""

import pytest
from msgspec.structs import replace

from coframe.audit.disclosure import DisclosureError
from coframe.protocol.api import DeltaReader
from coframe.protocol.members import Role
from coframe.protocol.readers import ReaderChange, ReaderHistory
from coframe.site.readers import check_readers, load_reader_history, renew_grant_times, save_reader_history

KEY = "ab" * 32
ADDED = ReaderChange("Prüfer", Role.AUDITOR, "added", 4, 1000, "admin")
HISTORY = ReaderHistory((DeltaReader("Prüfer", Role.AUDITOR, KEY),), (ADDED,), {})


@pytest.mark.parametrize("entry", ["Prüfer", " Pru\u0308fer ", KEY, KEY.upper()])
def test_reader_is_accepted_by_name_or_key(entry):
    assert check_readers(HISTORY, [entry], {}) == ({} if len(entry) == len(KEY) else {"Prüfer": 1000})


def test_reader_that_is_named_like_an_accepted_key_is_declined():
    with pytest.raises(DisclosureError, match="could read the delta"):
        check_readers(ReaderHistory((DeltaReader(KEY, Role.AUDITOR, "cd" * 32),), (), {}), [KEY], {})


def test_reader_counts_from_the_round_after_its_enrollment():
    assert check_readers(HISTORY, [], {}, 4) == {}
    with pytest.raises(DisclosureError, match="the auditor 'Prüfer' could read"):
        check_readers(HISTORY, [], {}, 5)


@pytest.mark.parametrize("round_number", [2, 6], ids=["after a discontinuity", "later"])
def test_reissued_name_is_declined(round_number):
    changes = [ADDED, replace(ADDED, action="reissued", round_number=round_number, time_ms=2000)]
    history = replace(HISTORY, changes=tuple(sorted(changes, key=lambda change: change.round_number)))
    with pytest.raises(DisclosureError, match="has enrolled 'Prüfer' again"):
        check_readers(history, ["Prüfer"], {"Prüfer": 1000}, 7)


def test_site_keeps_a_change_that_the_pool_no_longer_reports(tmp_path):
    save_reader_history(tmp_path, replace(HISTORY, read_times_ms={"Prüfer": 1500}))
    save_reader_history(tmp_path, ReaderHistory((), (), {}))
    assert load_reader_history(tmp_path) == ReaderHistory((), (ADDED,), {"Prüfer": 1500})


@pytest.mark.parametrize("is_seen", [True, False], ids=["seen before the apply", "never seen"])
def test_name_that_is_reissued_before_the_first_round_needs_apply(tmp_path, is_seen):
    if is_seen:
        save_reader_history(tmp_path, HISTORY)
    times_ms, replaced_names = renew_grant_times(tmp_path, {}, ["Prüfer", "absent"])
    assert (times_ms, replaced_names) == ({"Prüfer": 1000} if is_seen else {}, [])
    history = replace(HISTORY, changes=(ADDED, replace(ADDED, action="reissued", time_ms=2000)))
    with pytest.raises(DisclosureError, match="has enrolled 'Prüfer' again"):
        check_readers(history, ["Prüfer"], times_ms, 7)
    save_reader_history(tmp_path, history)
    times_ms, replaced_names = renew_grant_times(tmp_path, times_ms, ["Prüfer"])
    assert replaced_names == ["Prüfer"] and check_readers(history, ["Prüfer"], times_ms, 7) == {"Prüfer": 2000}
