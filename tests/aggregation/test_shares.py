"""The steady shares of format version 5: their state, their fills, and what a round with an absent site publishes."""

import dataclasses

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.aggregation import shares as rules
from coframe.aggregation.partial_sum import Stripe, add_packed_sums, split_export
from coframe.aggregation.payload import build_payload
from coframe.alignment import IDENTITY
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.errors import Reason
from coframe.protocol.gate_config import FULL_WEIGHT, Q16_ONE, GateHistory, Measurements
from coframe.protocol.rounds import Refusal, Verdict
from coframe.protocol.site_shares import RoundMean
from coframe.simulation.federation import Federation, get_participant
from tests.known_issues.pools import create_definition
from tests.support.definitions import remove_gate_limits

SITES = [f"site-{index:02}" for index in range(20)]
ALL_PRESENT = dict.fromkeys(SITES, FULL_WEIGHT)


@pytest.fixture(scope="module")
def definition():
    definition = create_definition(5)
    gates = replace(remove_gate_limits(definition.config.gates), weight_decay=1 << 10, max_halving_count=0)
    gates = replace(gates, is_aligned=False)  # The rounding of the probe latents would exceed these small deltas.
    return dataclasses.replace(definition, config=replace(definition.config, gates=gates))


class SharesModel:
    """Applies the rules to rounds that are given by the gates' weights alone."""

    def __init__(self, config):
        self.config, self.shares, self.round_number = config, UNSET, 0

    def run_round(self, gate_weights, omitted_sites=()):
        """Return each site's weight in the round, its fill included."""
        self.round_number += 1
        weights = {site: min(value, rules.get_steady_weight(self.shares, site)) for site, value in gate_weights.items()}
        limits = dict.fromkeys(omitted_sites, 0)
        arguments = self.round_number, limits, weights, sum(weights.values())
        fills = rules.compute_fill_weights(self.shares, *arguments) if self.shares else {}
        accepted = {
            site: rules.AcceptedDelta(
                describe_blob(BlobKind.SUBMISSION, self.round_number, site.encode()),
                Measurements(0, 0, 0, 1 << 16, weight=weights[site], gate_weight=gate_weight),
            )
            for site, gate_weight in gate_weights.items()
        }
        mean = RoundMean(describe_blob(BlobKind.REVISION, self.round_number, b""), 1 << 16, None, 0)
        self.shares = rules.update_shares(self.config, GateHistory(shares=self.shares), accepted, mean, omitted_sites)
        return {site: weights.get(site, 0) + fills.get(site, 0) for site in weights | fills}


@pytest.fixture
def model(definition):
    model = SharesModel(definition.config)
    for _ in range(rules.MAX_HORIZON):
        model.run_round(ALL_PRESENT)
    return model


def test_absences_and_low_weights_barely_change_a_share(model):
    generator = np.random.default_rng(1)
    for _ in range(20):
        absent, damped = generator.choice(SITES, 2, replace=False)
        gate_weights = {site: 32 if site == damped else FULL_WEIGHT for site in SITES if site != absent}
        weights = model.run_round(gate_weights)
        assert min(weights[site] for site in SITES) > 0.9 * FULL_WEIGHT


def test_departed_site_fades_and_new_site_rises(model):
    gate_weights = dict.fromkeys([*SITES[1:], "new"], FULL_WEIGHT)
    rounds = [model.run_round(gate_weights) for _ in range(rules.MAX_REFERENCE_AGE + 1)]
    departed, new = ([weights.get(site, 0) for weights in rounds] for site in (SITES[0], "new"))
    assert (departed[0], departed[-1]) == (FULL_WEIGHT, 0)
    assert new[0] <= 4 < FULL_WEIGHT // 2 < new[-1]
    assert max(np.abs(np.diff([departed, new])).ravel()) <= 8
    assert SITES[0] not in model.shares.sites
    assert len(model.shares.means) == 1


def test_turnover_changes_the_share_of_no_other_site(model):
    """So the revisions show at most the floor plans of the sites that leave or join."""
    gate_weights = dict.fromkeys([*SITES[1:], "new"], FULL_WEIGHT)
    for index in range(rules.MAX_REFERENCE_AGE + 1):
        absent_site = SITES[1 + index % (len(SITES) - 1)]
        weights = model.run_round({site: weight for site, weight in gate_weights.items() if site != absent_site})
        assert {weights[site] for site in SITES[1:]} == {FULL_WEIGHT}


def test_sites_that_outnumber_the_old_ones_rise_quickly(model):
    gate_weights = ALL_PRESENT | {f"new-{index}": FULL_WEIGHT for index in range(30)}
    assert [model.run_round(gate_weights)["new-0"] for _ in range(5)][-1] > FULL_WEIGHT // 2


def test_delta_with_a_low_weight_does_not_become_the_reference(model):
    reference = model.shares.sites[SITES[0]].payload
    model.run_round(ALL_PRESENT | {SITES[0]: FULL_WEIGHT // 3})
    assert model.shares.sites[SITES[0]].payload == reference


@pytest.mark.parametrize("gate_weight", [None, 1])
def test_coalition_cannot_repeat_its_references_at_its_full_share(model, gate_weight):
    gate_weights = dict.fromkeys(SITES[6:], FULL_WEIGHT) | dict.fromkeys(SITES[:6] if gate_weight else (), gate_weight)
    for _ in range(rules.MAX_RECENT_AGE + 1):
        weights = model.run_round(gate_weights)
    assert sum(weights[site] for site in SITES[:6]) < 0.125 * sum(weights.values())


def test_fills_never_outweigh_the_deltas_of_the_round(model):
    assert sum(model.run_round(dict.fromkeys(SITES[:3], FULL_WEIGHT)).values()) <= 6 * FULL_WEIGHT


def test_omitted_reference_is_not_read_again(model):
    gate_weights = dict.fromkeys(SITES[2:], FULL_WEIGHT) | {SITES[1]: 16}
    weights = model.run_round(gate_weights, SITES[:2])
    assert (weights.get(SITES[0]), weights[SITES[1]]) == (None, 16)
    assert SITES[0] not in model.shares.sites
    assert model.shares.sites[SITES[1]].payload.round_number == model.round_number
    assert rules.get_steady_weight(model.shares, SITES[1]) == 16


def test_large_pool_has_no_shares_until_it_is_well_below_the_limit(definition):
    model = SharesModel(replace(definition.config, gates=replace(definition.config.gates, steady_share_limit=16)))
    has_shares = []
    for site_count in (13, 15, 16, 15, 13):
        model.run_round(dict.fromkeys(SITES[:site_count], FULL_WEIGHT))
        has_shares.append(model.shares is not UNSET)
    assert has_shares == [True, True, False, False, True]


def test_shares_do_not_outlast_their_recipe_or_their_readers(model):
    config, history = model.config, GateHistory(shares=model.shares)
    assert rules.select_shares(replace(config, gates=replace(config.gates, momentum=0)), history) == model.shares
    assert rules.select_shares(replace(config, recipe=replace(config.recipe, local_steps=40)), history) is UNSET
    model.config = replace(config, delta_access="open")
    assert model.run_round(ALL_PRESENT) and (rules.select_shares(model.config, history), model.shares) == (UNSET, UNSET)


@dataclasses.dataclass
class OffsetSite:
    """Submits its constant ``offset`` plus a part that all sites share, and that changes in every round."""

    offset: np.ndarray
    absent_rounds: tuple[int, ...] = ()

    def submit_delta(self, context, partial_sum, seed):
        if context.record.round_number in self.absent_rounds:
            return Verdict(Refusal(Reason.LATE, "absent"))
        delta = np.int32(self.offset + draw_vector(100 + context.record.round_number, len(self.offset)))
        payload = build_payload(context.config, context.assets, IDENTITY, context.base_weights, delta)
        return context.evaluate_without_audit(payload, partial_sum, seed, get_participant(seed))


def draw_vector(seed, length):
    return np.random.default_rng(seed).normal(0, 10_000, length)


@pytest.mark.parametrize(("limit", "expected"), [(UNSET, 0), (1, -1)])
def test_update_lacks_neither_the_offset_of_an_absent_site_nor_has_an_old_common_part(definition, limit, expected):
    """With twelve sites, round 7 has momentum and a rate above 1. A limit of 1 is the control without shares."""
    gates, length = replace(definition.config.gates, steady_share_limit=limit), len(definition.genesis_weights)
    offsets = np.array([draw_vector(index, length) for index in range(12)])
    offsets -= offsets.mean(axis=0)
    results = []
    for absent_rounds in ((), (7,)):
        federation = Federation(definition, 1, 1, gates)
        sites = [OffsetSite(offset, () if index else absent_rounds) for index, offset in enumerate(offsets)]
        for _ in range(7):
            federation.run_round(sites)
        results.append(federation.weights)
    rate = gates.outer_rate / Q16_ONE
    regressors = np.transpose([offsets[0], *(draw_vector(100 + number, length) for number in (5, 6))]) * rate / 11
    assert np.linalg.lstsq(regressors, results[1] - results[0])[0] == pytest.approx([expected, 0, 0], abs=0.1)


def test_fill_terms_sum_to_the_same_bits_in_any_order(definition):
    length = len(definition.genesis_weights)
    federation, sites = Federation(definition, 1, 1), [OffsetSite(draw_vector(index, length)) for index in range(4)]
    for _ in range(2):
        federation.run_round(sites)
    context, stripe, sums = federation.open_round(), Stripe(0, length), []
    blobs = federation._blobs | {context.record.base_weights: context.base_weights.tobytes()}
    terms = rules.list_fill_terms(context.config.gates, context.record, {get_participant(bytes(8)): FULL_WEIGHT})
    for ordered in (terms, terms[::-1]):
        fills = context.create_partial_sum()
        for term in ordered:
            assert context.add_fill_term(term, blobs[term.blob], fills) == context.add_fill_term(
                term, blobs[term.blob], None
            )
        sums.append(add_packed_sums(stripe, split_export(stripe, fills.export_stripe(stripe), [stripe])))
    assert sums[0].any() and np.array_equal(*sums)


def test_regression_halves_only_the_shares_of_sites_that_have_left(model):
    for _ in range(rules.GRACE_ROUND_COUNT):
        model.run_round(dict.fromkeys(SITES[1:], FULL_WEIGHT))
    mean, history = model.shares.means[-1], GateHistory(shares=model.shares)
    share = model.shares.sites[SITES[-1]]
    accepted = {SITES[-1]: rules.AcceptedDelta(share.payload, Measurements(0, 0, 0, 0, gate_weight=FULL_WEIGHT))}
    steady, regressed = (rules.update_shares(model.config, history, accepted, mean, (), flag) for flag in (False, True))
    assert regressed.sites.pop(SITES[0]).weight == steady.sites.pop(SITES[0]).weight // 2
    assert regressed == steady
