"""The real quorum rules have no fork within each bound, and each weakened rule has one within the same bound."""

import pytest
from msgspec.structs import replace

from coframe.protocol.witnesses import (
    WitnessChange,
    choose_witnesses,
    compute_final_index,
    drop_superseded_changes,
    find_missing_promises,
)
from tests.protocol.log_model import Bounds, Model, Rules

FIXED_ROSTER = Bounds((("abcd", 2),))
THREE_RUNS = Bounds((("ab", 2),), (1, 1, 0))
FOUR_RUNS = Bounds((("a", 1),), (1, 1, 0, 0))
ENROLLMENT = Bounds((("a", 1), ("abc", 1)), (2, 0))
REVOCATION = Bounds((("abc", 2), ("c", 1)), (2, 0))
BATCH = Bounds((("a", 1), ("bc", 1)), (2, 0))
REPLACED_SITE = Bounds((("a", 1), ("b", 1)), (1, 0, 0))
QUORUM_CHANGE = Bounds((("abc", 2), ("abc", 1)), (2, 0))
EMPTY_ROSTER = Bounds((("", 1), ("a", 1), ("b", 1)), (1, 1))
FAULTY_SITE = Bounds((("abcd", 3),), (1, 1), faulty_sites="a")
REISSUE = Bounds((("ab", 1), ("aB", 1)), (2, 0), has_commands=True)
FIRST_SITES = Bounds((("", 1), ("a", 1)), (2, 1), has_commands=True)


def choose_lower_read_quorum(names, quorum):
    witnesses = choose_witnesses(names, quorum)
    return replace(witnesses, read_quorum=witnesses.read_quorum - 1)


def count_in_newest_set(changes, final_index, stored_indices):
    return compute_final_index([WitnessChange(0, changes[-1].witnesses)], final_index, stored_indices)


def count_in_first_set(changes, final_index, stored_indices):
    return compute_final_index(changes[:1], final_index, stored_indices)


def ask_oldest_set(changes, final_index, *promises):
    return find_missing_promises(drop_superseded_changes(changes, final_index)[:1], final_index, *promises)


def ask_newest_set(changes, final_index, *promises):
    return find_missing_promises(changes[-1:], final_index, *promises)


def ask_no_administrator(changes, final_index, promised_ids, _has_administrator, enrolled_ids):
    return find_missing_promises(changes, final_index, promised_ids, True, enrolled_ids)


def ask_no_enrolled_site(changes, final_index, promised_ids, has_administrator, _enrolled_ids):
    return find_missing_promises(changes, final_index, promised_ids, has_administrator)


WEAKENED_RULES = {
    "W + R equals the site count": (FIXED_ROSTER, Rules(choose_witnesses=choose_lower_read_quorum)),
    "a promise is not kept": (FIXED_ROSTER, Rules(keeps_promises=False)),
    "the longest log is adopted": (THREE_RUNS, Rules(get_position=len)),
    "an earlier epoch's entry becomes final": (FOUR_RUNS, Rules(starts_epoch_with_entry=False)),
    "a new set stores its own appointment": (BATCH, Rules(compute_final_index=count_in_newest_set)),
    "the old set stores later entries": (BATCH, Rules(compute_final_index=count_in_first_set)),
    "a recovery ignores an enrollment": (ENROLLMENT, Rules(find_missing_promises=ask_oldest_set)),
    "a recovery ignores a revocation": (REVOCATION, Rules(find_missing_promises=ask_oldest_set)),
    "a recovery ignores a lower quorum": (QUORUM_CHANGE, Rules(find_missing_promises=ask_oldest_set)),
    "a recovery asks only the newest set": (REPLACED_SITE, Rules(find_missing_promises=ask_newest_set)),
    "an empty roster needs no answer": (EMPTY_ROSTER, Rules(find_missing_promises=ask_no_administrator)),
    "a witness is a name": (REISSUE, Rules(counts_enrollments=False)),
    "the administrator answers for the first sites": (FIRST_SITES, Rules(find_missing_promises=ask_no_enrolled_site)),
    "a faulty site has no slack": (FAULTY_SITE, Rules(choose_witnesses=choose_lower_read_quorum)),
}


@pytest.mark.parametrize("bounds", dict.fromkeys(bounds for bounds, _ in WEAKENED_RULES.values()))
def test_real_rules_have_no_fork(bounds):
    trace, state_count = Model(bounds, Rules()).find_fork()
    assert trace is None
    assert state_count > 100


@pytest.mark.parametrize("name", WEAKENED_RULES)
def test_weakened_rule_has_a_fork(name):
    assert Model(*WEAKENED_RULES[name]).find_fork()[0] is not None


def test_more_faulty_sites_than_the_slack_cause_a_fork():
    assert Model(FAULTY_SITE._replace(faulty_sites="ab"), Rules()).find_fork()[0] is not None
