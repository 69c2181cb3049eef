"""The decisions of a recovery, as tables. ``cluster/test_old_disks.py`` and ``test_restore.py`` run its paths."""

import itertools
import re

import pytest
from msgspec.structs import replace

from coframe.node.api.log_routes import find_superseding_message
from coframe.node.recovery.chain_plan import count_kept_results, extend_head, link_chain
from coframe.node.recovery.inputs import HeldChange, apply_held_changes
from coframe.node.recovery.log_state import LogState, LogTail, PendingRevision
from coframe.node.recovery.mode import (
    AdoptingLog,
    AwaitingWitnesses,
    DiscontinuitySigned,
    EpochStarted,
    InputChanged,
    LogInstalled,
    RecoveryPlan,
    RepliesCounted,
    Restarted,
    Resuming,
    Serving,
    SitesAppointed,
    advance_mode,
)
from coframe.node.recovery.procedure import diff_member_records
from coframe.node.recovery.promises import PromiseCounter
from coframe.node.recovery.replies import WitnessReply
from coframe.node.recovery.status import describe_recovery
from coframe.node.state.enrollments import Enrollments
from coframe.node.state.ledger import MEMBER_KEY_PREFIX, MEMBER_PREFIX, SETTINGS_KEY, STATE_KEY, RoundState
from coframe.protocol.api import PoolSettings
from coframe.protocol.encoding import decode_message, encode_message, hash_message
from coframe.protocol.errors import Reason
from coframe.protocol.members import Member, Role
from coframe.protocol.pool_log import Discontinuity, Epoch, EpochClaim, LogHead, RecoveryNeeds, WitnessReport
from coframe.protocol.recovery import RecoveryStatus
from coframe.protocol.rounds import Refusal, RoundResult
from coframe.protocol.signatures import Signed
from coframe.protocol.witnesses import WitnessChange, WitnessSet
from tests.release.vectors import GENESIS

A, B, C = "a" * 64, "b" * 64, "c" * 64
EPOCH, NEXT_ERA = Epoch(1, 5, A), Epoch(2, 6, B)
PLAN = RecoveryPlan(1, 1, 2, A, 2, 2)
LACKS_WEIGHTS = replace(PLAN, needs=RecoveryNeeds(None, (GENESIS.weights,)))
LACKS_HEADERS = replace(PLAN, needs=RecoveryNeeds(2, ()), lacks_headers=True)


def wrap_message(message):
    """These functions verify no signature."""
    return Signed(message, "0" * 128)


def build_discontinuity(epoch):
    return wrap_message(Discontinuity(C, epoch, 9, A, 2, A, 2, 0))


DISCONTINUITY = build_discontinuity(NEXT_ERA)
MODES = [Serving(EPOCH), AdoptingLog(EPOCH), AwaitingWitnesses(EPOCH, PLAN), Resuming(EPOCH, PLAN, DISCONTINUITY)]
TRANSITIONS = {
    "installed": (AdoptingLog(EPOCH), LogInstalled(PLAN), AwaitingWitnesses(EPOCH, PLAN)),
    "later_log": (AwaitingWitnesses(EPOCH, PLAN), InputChanged(), AdoptingLog(EPOCH)),
    "revocation_while_resuming": (Resuming(EPOCH, PLAN), InputChanged(), AdoptingLog(EPOCH)),
    "input_while_serving": (Serving(EPOCH), InputChanged(), None),
    "promises": (AwaitingWitnesses(EPOCH, PLAN), RepliesCounted(1, True, False), Resuming(EPOCH, PLAN)),
    "too_few_promises": (AwaitingWitnesses(EPOCH, PLAN), RepliesCounted(1, False, True), None),
    "promises_before_installation": (AdoptingLog(EPOCH), RepliesCounted(1, True, True), None),
    "log_of_an_earlier_era": (AwaitingWitnesses(EPOCH, PLAN), RepliesCounted(0, True, True), None),
    "unstored_appointment": (
        AwaitingWitnesses(EPOCH, PLAN),
        RepliesCounted(0, True, True, False),
        Resuming(EPOCH, PLAN),
    ),
    "two_later_eras": (AwaitingWitnesses(NEXT_ERA, PLAN), RepliesCounted(0, True, True, False), None),
    "no_log_of_the_promised_era": (AwaitingWitnesses(EPOCH, PLAN), RepliesCounted(None, True, True, False), None),
    "weights_may_arrive": (AwaitingWitnesses(EPOCH, LACKS_WEIGHTS), RepliesCounted(1, True, False), None),
    "nobody_has_the_weights": (
        AwaitingWitnesses(EPOCH, LACKS_WEIGHTS),
        RepliesCounted(1, True, True),
        Resuming(EPOCH, LACKS_WEIGHTS),
    ),
    "nobody_has_the_headers": (AwaitingWitnesses(EPOCH, LACKS_HEADERS), RepliesCounted(1, True, True), None),
    "discontinuity": (AwaitingWitnesses(EPOCH, PLAN), DiscontinuitySigned(DISCONTINUITY, PLAN), MODES[3]),
    "discontinuity_of_a_stalled_pool": (Serving(EPOCH), DiscontinuitySigned(DISCONTINUITY, PLAN), MODES[3]),
    "replayed_discontinuity": (Serving(NEXT_ERA), DiscontinuitySigned(DISCONTINUITY, PLAN), None),
    "resumed": (Resuming(EPOCH, PLAN), EpochStarted(LACKS_WEIGHTS), Serving(EPOCH, PLAN)),
    "resumed_in_a_new_era": (MODES[3], EpochStarted(PLAN), Serving(NEXT_ERA, PLAN)),
    "resumed_without_promises": (AwaitingWitnesses(EPOCH, PLAN), EpochStarted(PLAN), None),
    "first_sites": (Serving(EPOCH), SitesAppointed(B), Serving(NEXT_ERA)),
}


@pytest.mark.parametrize("name", TRANSITIONS)
def test_transition(name):
    mode, event, expected = TRANSITIONS[name]
    assert advance_mode(mode, event) == (expected or mode)


@pytest.mark.parametrize("mode", MODES, ids=lambda mode: type(mode).__name__)
@pytest.mark.parametrize(
    ("promised", "expected"), [(None, Epoch(1, 6, C)), (Epoch(1, 2, B), Epoch(1, 6, C)), (NEXT_ERA, Epoch(2, 7, C))]
)
def test_restart_takes_a_higher_epoch_and_keeps_no_decision(mode, promised, expected):
    assert advance_mode(mode, Restarted(C, promised)) == AdoptingLog(expected)


def test_no_sequence_of_events_resumes_without_promises_or_a_discontinuity():
    events = [Restarted(B), InputChanged(), LogInstalled(PLAN), EpochStarted(PLAN), SitesAppointed(B)]
    events += [RepliesCounted(era, False, has_supplies) for era in (None, 1) for has_supplies in (False, True)]
    for sequence in itertools.product(events, repeat=4):
        modes = itertools.accumulate(sequence, advance_mode, initial=AdoptingLog(EPOCH))
        assert not any(isinstance(mode, Serving | Resuming) for mode in modes), sequence


def test_revision_is_final_only_with_its_entry():
    state = LogState(0, Serving(EPOCH), LogTail(EPOCH, 9, A), 5, 1, PendingRevision(2, 8, 0))
    assert [state.advance_final_index(index).final_revision for index in (7, 8, 9)] == [1, 2, 2]


@pytest.mark.parametrize(
    ("promise", "head", "expected"),
    [
        (None, None, None),
        (EPOCH, (EPOCH, 9, A), None),
        (EPOCH, (EPOCH, 8, B), None),
        (Epoch(1, 4, C), (Epoch(1, 4, C), 50, B), None),  # A suffix that an earlier recovery has abandoned.
        (EPOCH, (EPOCH, 10, B), EPOCH),  # The nodes went back without a restart.
        (EPOCH, (EPOCH, 9, B), EPOCH),
        (Epoch(1, 5, B), None, Epoch(1, 5, B)),  # Another start from the same snapshot.
        (NEXT_ERA, (NEXT_ERA, 3, B), NEXT_ERA),
    ],
)
def test_which_report_supersedes_a_serving_pool(promise, head, expected):
    report = WitnessReport(
        promise and wrap_message(EpochClaim(C, promise)), head and wrap_message(LogHead(C, *head, 0))
    )
    signed = find_superseding_message(report, LogState(0, Serving(EPOCH), LogTail(EPOCH, 9, A), 0, 0))
    assert (signed and signed.message.epoch) == expected
    if expected is not None:  # A promise of the current epoch, which every member has, proves nothing.
        assert signed is (report.head if promise == EPOCH else report.promise)


SITES = [Member("a", public_key=A), Member("b", public_key=B, is_revoked=True), Member("c", public_key=C)]


@pytest.mark.parametrize(
    ("keys", "supplier_names", "expected_counts"),
    [
        ({}, "", (2, 2)),
        ({"a": A, "c": C}, "ac", (0, 0)),
        ({"a": A, "b": B}, "ab", (0, 0)),  # A revoked witness counts.
        ({"a": A, "c": "d" * 64}, "ac", (1, 1)),  # A key that the adopted log has replaced does not.
        ({"a": A, "c": None}, "ac", (1, 1)),  # Nor does an acknowledgment.
        ({"a": A, "c": C}, "a", (0, 1)),
    ],
)
def test_which_promises_and_supplies_count(keys, supplier_names, expected_counts):
    changes = (WitnessChange(1, WitnessSet(("a", "b", "c"), 2, 2)),)
    replies = {
        name: WitnessReply(A, promising_key=key, supplied=LACKS_WEIGHTS.needs if name in supplier_names else None)
        for name, key in keys.items()
    }
    counter = PromiseCounter(changes, 1, SITES, Enrollments({}, {}))
    results = (counter.find_missing_replies(replies, plan) for plan in (None, LACKS_WEIGHTS))
    assert tuple(missing.site_count if missing else 0 for missing in results) == expected_counts


@pytest.mark.parametrize(
    ("enrollment", "key", "is_counted"), [(0, A, True), (0, B, False), (1, A, False), (1, B, True)]
)
def test_promise_counts_only_for_the_enrollment_of_its_key(enrollment, key, is_counted):
    changes = (WitnessChange(1, WitnessSet(("a",), 1, 1, enrollments=(enrollment,))),)
    counter = PromiseCounter(changes, 1, [Member("a", public_key=B)], Enrollments({"a": 1}, {A: "a"}))
    assert (counter.find_missing_replies({"a": WitnessReply(A, promising_key=key)}) is None) == is_counted


@pytest.mark.parametrize(
    ("other", "promising_keys", "expected_ids"),
    [
        (Member("b", public_key=B), [A], ("b",)),
        (Member("b", public_key=B), [A, B], None),
        (Member("b", invitation_hash=C), [A], ("b",)),
        (Member("b", invitation_hash=C), [A, C], None),  # It has asked to join.
        (Member("b", public_key=B, invitation_hash=C), [A, C], ("b",)),  # The adopted log shows that it had joined.
        (Member("b", public_key=B, is_revoked=True), [A], None),
        (Member("held", public_key=B, is_revoked=True), [A], ("held",)),
        (Member("b", Role.ADMINISTRATOR, B), [A], ("b",)),
        (Member("b", Role.ADMINISTRATOR, B, is_revoked=True), [A], None),
        (Member("held", Role.ADMINISTRATOR, B, is_revoked=True), [A], ("held",)),
        (Member("held", Role.ADMINISTRATOR, B, is_revoked=True), [A, B], None),
        (Member("held", Role.ADMINISTRATOR, B, is_revoked=True), [B], ("a",)),
        (Member("b", Role.AUDITOR, B), [A], None),
    ],
)
def test_pool_without_witnesses_awaits_each_member_that_may_hold_a_later_log(other, promising_keys, expected_ids):
    members, changes = [Member("a", Role.ADMINISTRATOR, A), other], (WitnessChange(0, WitnessSet()),)
    counter = PromiseCounter(changes, 0, members, Enrollments({}, {}), frozenset(["held"]))
    missing = counter.find_missing_replies({key: WitnessReply(A, promising_key=key) for key in promising_keys})
    assert (missing and missing.witness_ids) == expected_ids


def extend_chain(chain, *round_numbers):
    chain = list(chain)
    for round_number in round_numbers:
        chain.append(
            replace(GENESIS, number=len(chain), round_number=round_number, parent_hash=hash_message(chain[-1]))
        )
    return chain


CHAIN = extend_chain([GENESIS], 1, 2, 4, 5)
BRANCH = extend_chain(CHAIN[:2], 3)


@pytest.mark.parametrize(
    ("stored", "head", "headers", "expected"),
    [
        (CHAIN, CHAIN[4], [], ([], 5)),
        (CHAIN[:2], CHAIN[4], [*BRANCH, *CHAIN], (CHAIN[2:], 2)),
        (CHAIN[:2], CHAIN[4], [BRANCH[2], CHAIN[3]], (CHAIN[3:], 3)),  # No other header fills the gap.
        (BRANCH, CHAIN[4], CHAIN, (CHAIN[2:], 2)),
        (CHAIN, BRANCH[2], [], (BRANCH[2:], 2)),
        (CHAIN, CHAIN[1], [], ([], 2)),
    ],
)
def test_chain_is_linked_by_hashes(stored, head, headers, expected):
    assert link_chain(stored, head, headers) == expected


def test_backup_without_a_log_is_extended_only_by_descendants():
    assert extend_head(CHAIN[2], [CHAIN[4], BRANCH[2], CHAIN[3]]) == CHAIN[4]
    assert extend_head(BRANCH[2], CHAIN) == BRANCH[2]


def test_results_are_kept_up_to_the_first_contradiction():
    def build_result(round_number, head, reason=None):
        return RoundResult(
            round_number, GENESIS.config, head.number, hash_message(head), reason and Refusal(reason, "")
        )

    stored = [build_result(1, CHAIN[1]), build_result(2, CHAIN[2]), build_result(3, CHAIN[2], Reason.BELOW_QUORUM)]
    assert count_kept_results(stored, CHAIN, {}) == 3
    assert count_kept_results(stored, BRANCH, {}) == 1
    assert count_kept_results(stored, CHAIN, {3: build_result(3, CHAIN[2], Reason.ROUND_ABORTED)}) == 2
    assert count_kept_results(stored, CHAIN, {3: build_result(3, CHAIN[2], Reason.ROUND_LOST)}) == 3


def encode_members(*members):
    return {MEMBER_PREFIX + member.name: encode_message(member) for member in members}


@pytest.mark.parametrize(
    ("changes", "last_round", "expected"),
    [
        ([HeldChange(A, ("site", "unknown"))], None, (["site"], None)),
        ([HeldChange("d" * 64, ("site",), 1)], None, ([], None)),  # The adopted log has withdrawn that key.
        ([HeldChange(C, ("first",))], None, ([], None)),  # Its holder is a site.
        ([HeldChange(A, ("second",)), HeldChange(B, ("first",))], None, (["second"], None)),
        ([HeldChange(A, last_round=1)], 7, ([], 1)),
        ([HeldChange(A, last_round=7)], 1, ([], 1)),  # No pause is lifted.
        (
            [HeldChange(None, administrator=Member("first", Role.ADMINISTRATOR, "d" * 64)), HeldChange(A, ("site",))],
            None,
            ([], None),
        ),
    ],
)
def test_held_changes_apply_to_the_adopted_records(changes, last_round, expected):
    administrators = Member("first", Role.ADMINISTRATOR, A), Member("second", Role.ADMINISTRATOR, B)
    records = encode_members(*administrators, Member("site", public_key=C))
    records[STATE_KEY] = encode_message(RoundState("ended", GENESIS))
    records = apply_held_changes(
        records | {SETTINGS_KEY: encode_message(PoolSettings(GENESIS.config, last_round))}, changes
    )
    settings = decode_message(records.pop(SETTINGS_KEY), PoolSettings)
    members = [decode_message(value, Member) for key, value in records.items() if key.startswith(MEMBER_PREFIX)]
    assert ([member.name for member in members if member.is_revoked], settings.last_round) == expected


@pytest.mark.parametrize(
    ("adopted", "expected"),
    [
        ([Member("site", public_key=B, invitation_hash=C)], ([B], [])),  # A replaced key stays reserved.
        ([Member("site", invitation_hash=B)], ([], [])),
        ([Member("site", invitation_hash=C)], ([], [A])),  # An abandoned join can be repeated.
        ([], ([], [A])),
    ],
)
def test_key_index_follows_the_adopted_members(adopted, expected):
    stored = encode_members(Member("site", public_key=A, invitation_hash=C))
    results = diff_member_records(stored, encode_members(*adopted))
    assert tuple([key.removeprefix(MEMBER_KEY_PREFIX) for key in keys] for keys in results) == expected


@pytest.mark.parametrize(
    ("status", "expected_parts"),
    [
        (RecoveryStatus("recovering", 2, ("a", "b", "c")), ["read-only", "2 more of these sites: a, b, c", "site run"]),
        (RecoveryStatus("awaiting_acknowledgments", 1, ("a",)), ["withheld", "1 more", "--abandon-sites"]),
        (RecoveryStatus("recovering", needs_administrator=True), ["administrator", "pool reconcile"]),
        (
            RecoveryStatus("recovering", 1, ("a",), awaits_all_members=True, has_pending_administrator=True),
            ["these members: a", "site join"],
        ),
        (
            RecoveryStatus("recovering", 1, ("a",), has_pending_administrator=True, is_contact_expired=True),
            ["any site among them", "each administrator must", "does not end the wait", "--abandon-sites"],
        ),
        (
            RecoveryStatus("awaiting_acknowledgments", 1, ("a",), retired_sites=("a",)),
            ["revoked", "keeps every"],
        ),
        (RecoveryStatus("recovering", 1, ("a",), unconfirmed_senders=("b",)), ["only b sent", "pool revoke"]),
    ],
)
def test_notice_says_for_whom_the_pool_waits_and_what_to_do(status, expected_parts):
    assert not re.search(rb'"[abc]"', encode_message(status.remove_names()))
    assert [part for part in expected_parts if part not in describe_recovery(status)] == []
    assert not re.search(r"\b[bc]\b|: a\b|For a\b|these", describe_recovery(status, hides_sites=True))
    assert describe_recovery(RecoveryStatus()) is None
