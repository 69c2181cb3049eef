"""An organization counts once in the quorum, the weights, the votes, the review and the witnesses' quorums."""

import itertools

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.aggregation.weight_cap import cap_weights, compute_weight_cap
from coframe.protocol.errors import Reason
from coframe.protocol.gate_config import FULL_WEIGHT, Q16_ONE, Measurements
from coframe.protocol.members import MAX_ORGANIZATION_SITE_COUNT, Affiliation, Member
from coframe.protocol.organizations import (
    build_affiliations,
    divide_weight,
    find_quorum_shortfall,
    merge_votes,
)
from coframe.protocol.record_rules import VERSION_4_RECORDS
from coframe.protocol.rounds import Refusal, Verdict
from coframe.protocol.witnesses import WitnessChange, choose_witnesses, compute_final_index, find_missing_promises
from tests.release.vectors import DATA_KEY

FULL = Measurements(0, 0, 0, Q16_ONE, weight=FULL_WEIGHT)


def build_deltas(site_count, label="a", weight=FULL_WEIGHT):
    return [divide_weight(replace(FULL, weight=weight), Affiliation(label * 16, site_count))] * site_count


def test_roster_groups_sites_by_organization_without_its_name():
    organizations = {"Acme": UNSET, "acme-2": "ACME", "acme-3": "acme", "Beta": UNSET, "gamma-1": "Gamma"}
    sites = [Member(name, organization=organization) for name, organization in organizations.items()]
    affiliations = build_affiliations(sites, DATA_KEY)
    assert affiliations == dict.fromkeys(["Acme", "acme-2", "acme-3"], Affiliation(affiliations["Acme"].label, 3))
    assert affiliations != build_affiliations(sites, type(DATA_KEY)(1, b"x" * 32))
    keys = dict.fromkeys(organizations, "0" * 64)
    assert VERSION_4_RECORDS.build_roster(keys, DATA_KEY, affiliations).organization_count == 3
    assert VERSION_4_RECORDS.build_roster(keys, DATA_KEY, {}) == VERSION_4_RECORDS.build_roster(keys, DATA_KEY)


def test_quorum_counts_the_organizations_of_the_accepted_deltas():
    verdicts = [Verdict(None, measured) for measured in build_deltas(3)]
    refused = Verdict(Refusal(Reason.VALIDATION_LIMIT, ""), FULL)
    assert find_quorum_shortfall([*verdicts, refused], 2).reason is Reason.BELOW_QUORUM
    assert find_quorum_shortfall([*verdicts, Verdict(None, FULL)], 2) is None
    assert find_quorum_shortfall([Verdict(None, FULL)] * 2, 2) is None


@pytest.mark.parametrize("weight", [1, 5, 100, FULL_WEIGHT])
def test_no_number_of_sites_adds_more_to_the_sum_than_one_site(weight):
    for site_count in range(2, MAX_ORGANIZATION_SITE_COUNT + 1):
        deltas = build_deltas(site_count, weight=weight)
        assert weight * Q16_ONE / 2 <= sum(item.weight * item.clip for item in deltas) <= weight * Q16_ONE
        assert site_count <= sum(item.weight for item in deltas) <= FULL_WEIGHT


def test_sites_of_one_organization_do_not_mask_a_delta_from_that_organization():
    damped = replace(FULL, weight=40)
    assert cap_weights([FULL] * 5 + [damped], 3, compute_weight_cap) == [FULL_WEIGHT] * 5 + [40]
    cap = compute_weight_cap([FULL_WEIGHT, FULL_WEIGHT, 40], 3)
    assert cap_weights([*build_deltas(4), FULL, damped], 3, compute_weight_cap) == [cap // 4] * 4 + [cap, 40]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="organizations: the cap counts a mean as one delta")
def test_organization_of_four_sites_masks_a_delta_as_one_site_does():
    """The reader subtracts its own delta. docs/privacy.md bounds the target's share at a quorum of 3 by 57%."""
    _reader, target, *others = cap_weights([FULL, FULL, *build_deltas(4)], 3, compute_weight_cap)
    assert target**2 / (target**2 + sum(weight**2 for weight in others)) <= 4 / 7


@pytest.mark.parametrize(
    ("votes", "expected"),
    [([True] * 3, True), ([True, False, UNSET], False), ([UNSET, UNSET, True], True), ([UNSET] * 3, UNSET)],
)
def test_organization_has_one_vote(votes, expected):
    deltas = [replace(item, approves_base=vote) for item, vote in zip(build_deltas(3), votes, strict=True)]
    assert merge_votes([*deltas, replace(FULL, approves_base=False)]) == [expected, False]


@pytest.mark.parametrize("quorum", [1, 2, 3, 4])
def test_every_recovery_meets_a_site_that_stored_each_final_entry(quorum):
    names = ["a1", "a2", "a3", "b1", "b2", "c", "d"]
    changes = [WitnessChange(1, choose_witnesses(names, quorum, {name: name[0] for name in names}))]
    subsets = [set(subset) for size in range(len(names) + 1) for subset in itertools.combinations(names, size)]
    writers = [subset for subset in subsets if compute_final_index(changes, 1, dict.fromkeys(subset, 2)) == 2]
    promisers = [subset for subset in subsets if find_missing_promises(changes, 1, subset, False) is None]
    assert all(first & second for first in writers for second in promisers)
    assert all(subset in writers for subset in subsets if len({name[0] for name in subset}) >= quorum)
    assert ({"a1", "a2", "a3"} in writers) == (quorum == 1)
    assert ({"b1", "b2", "c", "d"} in promisers) == (quorum > 1)
