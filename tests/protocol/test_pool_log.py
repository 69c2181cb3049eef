"""What a witness stores, and the quorums of each roster."""

import pytest
from msgspec.structs import replace

from coframe.protocol.errors import IntegrityError
from coframe.protocol.pool_log import (
    LogConflictError,
    WitnessLog,
    apply_update,
    check_segment,
    choose_next_epoch,
    get_acknowledged_index,
    list_new_discontinuities,
)
from coframe.protocol.rounds import ZERO_DIGEST, Revision
from coframe.protocol.signatures import SigningKey
from coframe.protocol.witnesses import WitnessChange, WitnessSet, choose_witnesses, propose_witnesses
from tests.site.mock_log import SNAPSHOT_INTERVAL, MockLog

KEY = SigningKey(bytes(32))
EMPTY_LOG = WitnessLog()
GENESIS = Revision(0, ZERO_DIGEST, 0, None, ZERO_DIGEST, 0, None, None)


def create_log(entry_count: int, final_index: int | None = None, content: bytes = b"") -> MockLog:
    source = MockLog(KEY)
    source.final_index = final_index
    for _ in range(entry_count - 1):
        source.append_entry(content=content)
    return source


def store_log(source: MockLog, log: WitnessLog = EMPTY_LOG) -> WitnessLog:
    return apply_update(log, source.build_update(log.build_report()))


def test_witness_keeps_the_entries_from_the_newest_snapshot_on():
    source, log = create_log(1), WitnessLog()
    for _ in range(2 * SNAPSHOT_INTERVAL + 1):
        source.append_entry()
        log = store_log(source, log)
    assert log == store_log(source)
    assert log.entries == tuple(source.entries[-2:])


def test_lagging_node_and_lower_epoch_change_nothing():
    log = store_log(create_log(4))
    assert store_log(create_log(3), log) is log
    recovering = create_log(4)
    recovering.begin_recovery()
    promised = store_log(recovering, log)
    assert promised.entries == log.entries
    assert store_log(create_log(5), promised) is promised
    assert get_acknowledged_index(promised.build_report(), log.promise.message.epoch) == 0
    assert get_acknowledged_index(promised.build_report(), recovering.epoch) == 0


@pytest.mark.parametrize("later_count", [0, 5])
@pytest.mark.parametrize("final_index", [2, 3])
def test_recovery_replaces_only_entries_that_are_not_final(final_index, later_count):
    log, source = store_log(create_log(4, final_index)), create_log(2, 1)
    source.begin_recovery()
    source.finish_recovery()
    for _ in range(later_count):
        source.append_entry()
    if final_index == 3:
        with pytest.raises(LogConflictError, match="final log entry 3"):
            store_log(source, log)
    else:
        assert (store_log(source, log).entries, store_log(source, log).final_index) == (tuple(source.entries), 2)


@pytest.mark.parametrize("entry_count", [2, 3, 4])
def test_two_logs_of_one_epoch_conflict(entry_count):
    with pytest.raises(LogConflictError, match="in one epoch"):
        store_log(create_log(entry_count, 1, b"other"), store_log(create_log(3, 1)))


def test_discontinuity_replaces_final_entries_once():
    source = create_log(4)
    log = store_log(source)
    source.force_discontinuity(1, GENESIS, 0)
    source.append_entry()
    updated = store_log(source, log)
    assert list_new_discontinuities(log, updated) == list(source.discontinuities)
    source.begin_recovery(kept_index=2)
    source.finish_recovery()
    with pytest.raises(LogConflictError):
        store_log(source, updated)


def test_epoch_of_a_discontinuity_outranks_every_abandoned_epoch():
    first = create_log(1).epoch
    assert choose_next_epoch(first, ZERO_DIGEST, is_discontinuity=True) > replace(first, number=99, nonce="f" * 64)


@pytest.mark.parametrize("index", range(3))
@pytest.mark.parametrize("change", ["content", "omission"])
def test_changed_segment_is_refused(index, change):
    segment = create_log(4).build_update(WitnessLog().build_report()).segment
    check_segment(segment, KEY.public_key)
    entries = list(segment.entries)
    entries[index + 1 : index + 2] = [replace(entries[index + 1], ciphertext=b"x")] if change == "content" else []
    with pytest.raises(IntegrityError, match="expected entry"):
        check_segment(replace(segment, entries=tuple(entries)), KEY.public_key)


def test_quorums_intersect_and_need_no_more_sites_than_a_round():
    for site_count in range(1, 40):
        for quorum in range(1, site_count + 3):
            witnesses = choose_witnesses(map(str, range(site_count)), quorum)
            assert witnesses.slack >= (site_count >= 4 and quorum >= 3)
            assert witnesses.read_quorum < site_count or witnesses.write_quorum == 1
            assert 1 <= witnesses.write_quorum <= min(quorum, max(1, site_count - 1))
            assert witnesses.read_quorum <= site_count
    witnesses = choose_witnesses(map(str, range(400)), 200)
    assert (witnesses.write_quorum, witnesses.read_quorum, witnesses.slack) == (200, 267, 66)


def test_only_a_set_that_runs_is_appointed():
    initial, sites = [WitnessChange(0, WitnessSet())], choose_witnesses("abc", 3)
    assert propose_witnesses(initial, "ab", 3, "ab") is None
    assert propose_witnesses(initial, "abc", 3, "ad") is None
    assert propose_witnesses(initial, "abc", 3, "ab") == sites
    assert propose_witnesses([*initial, WitnessChange(5, sites)], "abcd", 3, "abcd") is None
    assert propose_witnesses([WitnessChange(5, sites)], "abc", 3, "abc") is None
    assert propose_witnesses([WitnessChange(5, sites)], "ab", 3, "b") == choose_witnesses("ab", 3)
    assert propose_witnesses([WitnessChange(5, sites)], "", 3, "") == WitnessSet()
