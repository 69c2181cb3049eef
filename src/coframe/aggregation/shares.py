"""Keeps each site's share of the revisions steady, because its variation shows the site's floor plan to every member.

A delta is the round's common part plus its site's persistent offset. A round counts it with at most the site's steady
weight. If the site is absent, or the gates give it less, an earlier delta of the site less the mean of that delta's
round fills the remainder. So the offsets are payloads and updates that the pool stores anyway, and a site that is
present with its usual weight costs nothing. journal/steady-shares.md has the measured values.
"""

import statistics
from collections import Counter
from collections.abc import Collection, Mapping
from typing import NamedTuple

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.aggregation.update import FACTOR_BITS, OuterStep
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import derive_bytes, encode_message
from coframe.protocol.gate_config import (
    DEFAULT_STEADY_SHARE_LIMIT,
    FULL_WEIGHT,
    Q16_ONE,
    GateConfig,
    GateHistory,
    Measurements,
    RoundMetrics,
)
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import RoundRecord
from coframe.protocol.site_shares import RoundMean, SiteShare, SiteShares

WEIGHT_BITS = 8  # The fractional bits of ``SiteShare.weight``.
MAX_HORIZON = 64  # Rounds, of the moving average of a site's weight.
MAX_REFERENCE_AGE = 64  # Rounds. An absent site's weight reaches 0 at this age.
GRACE_ROUND_COUNT = 4  # A site that misses more consecutive rounds starts to lose its weight.
MAX_RECENT_AGE = 2  # Rounds.
OLD_FILL_DIVISOR = 16  # Older references share one site's weight, plus this part of the round's.
MIN_FILL_WEIGHT = 4  # A smaller fill is not worth reading a payload.


class AcceptedDelta(NamedTuple):
    payload: BlobRef
    measurements: Measurements
    public_key: str | UnsetType = UNSET


class FillTerm(NamedTuple):
    """A round's sum gains ``factor`` times the values of ``blob``, in the unit of a delta's weight times its clip."""

    blob: BlobRef  # A payload, an update or the round's base weights.
    factor: int


def _hash_config(config: PoolConfig) -> str:
    parts = map(encode_message, (config.model, config.recipe, config.assets))
    return derive_bytes("share settings", *parts, bytes([config.has_open_deltas])).hex()


def select_shares(config: PoolConfig, history: GateHistory) -> SiteShares | UnsetType:
    """Return the shares that apply to a round. A change of the recipe or of the deltas' readers discards them."""
    return history.shares if history.shares and history.shares.config_hash == _hash_config(config) else UNSET


def assume_steady_weight(config: PoolConfig, weight: int) -> SiteShares:
    """Return shares that give every site ``weight``, for a site that recomputes its own verdict."""
    return SiteShares(_hash_config(config), weight, {}, ())


def get_steady_weight(shares: SiteShares | UnsetType, site: str) -> int:
    """Return the most weight that a delta of ``site`` can have. A new site's weight rises slowly."""
    if shares is UNSET:
        return FULL_WEIGHT
    share = shares.sites.get(site)
    return shares.rate if share is None else max(1, -(-share.weight >> WEIGHT_BITS))


def _limit_total(weights: Mapping[str, int], limit: int) -> dict[str, int]:
    divisor = max(1, limit, sum(weights.values()))
    return {site: weight * limit // divisor for site, weight in weights.items()}


def compute_fill_weights(
    shares: SiteShares, round_number: int, limits: Mapping[str, int], weights: Mapping[str, int], total_weight: int
) -> dict[str, int]:
    """Return the weight of each reference delta in a round whose accepted deltas have ``weights``.

    ``limits`` lowers the steady weight of some sites. ``total_weight`` is the divisor of the round's sum.
    No gate sees a fill, so a coalition could repeat one harmful delta by staying away. Old references therefore share a
    small weight. That shows only the mean of a group that leaves together.
    """
    fills = {
        site: max(0, min(get_steady_weight(shares, site), limits.get(site, FULL_WEIGHT)) - weights.get(site, 0))
        for site in shares.sites
    }
    ages = {site: round_number - share.payload.round_number for site, share in shares.sites.items()}
    old_fills = {site: weight for site, weight in fills.items() if ages[site] > MAX_RECENT_AGE}
    fills |= _limit_total(old_fills, FULL_WEIGHT + total_weight // OLD_FILL_DIVISOR)
    return {site: weight for site, weight in _limit_total(fills, total_weight).items() if weight >= MIN_FILL_WEIGHT}


def list_fill_terms(limits: GateConfig, record: RoundRecord, fill_weights: Mapping[str, int]) -> list[FillTerm]:
    """Return the terms of the reference deltas with ``fill_weights``, less the means of their rounds."""
    shares = record.get_history().shares
    if shares is UNSET or not fill_weights:
        return []
    terms = []
    factors = Counter({record.base_weights: -sum(fill_weights.values()) * limits.weight_decay})
    for site, weight in fill_weights.items():
        share, mean = shares.sites[site], shares.get_mean(site)
        terms.append(FillTerm(share.payload, weight * share.clip))
        factors[mean.update] -= weight * mean.update_factor
        if mean.previous_update is not None:
            factors[mean.previous_update] += weight * mean.previous_factor
    return terms + [FillTerm(blob, factor) for blob, factor in factors.items() if factor]


def describe_mean(
    limits: GateConfig, record: RoundRecord, update: BlobRef, step: OuterStep, metrics: RoundMetrics
) -> RoundMean:
    """Invert the outer step that gave ``update``."""
    rate = max(1, step.sum_factor * metrics.total_weight // FULL_WEIGHT >> limits.contribution_shift)
    previous_update = (record.previous_update or None) if step.momentum else None
    update_factor = (Q16_ONE << FACTOR_BITS + metrics.halving_count) // rate
    return RoundMean(update, update_factor, previous_update, Q16_ONE * step.momentum // rate if previous_update else 0)


def _update_present_share(share: SiteShare | None, delta: AcceptedDelta, rate: int) -> SiteShare:
    """The gates gave each reference delta at least half of the weight with which it can count again."""
    payload, measured, public_key = delta
    gate_weight = (measured.gate_weight or 0) << WEIGHT_BITS
    if share is None:
        return SiteShare(gate_weight * rate // FULL_WEIGHT, 1, 0, payload, measured.clip, public_key)
    weight = share.weight + (gate_weight - share.weight) * rate // FULL_WEIGHT
    if payload.round_number - share.payload.round_number >= MAX_REFERENCE_AGE:
        weight = min(weight, gate_weight)
    share = replace(share, weight=weight, accepted_count=share.accepted_count + 1, missed_count=0)
    return _replace_reference(share, delta) if 2 * gate_weight >= weight else share


def _replace_reference(share: SiteShare, delta: AcceptedDelta) -> SiteShare:
    return replace(share, payload=delta.payload, clip=delta.measurements.clip, public_key=delta.public_key)


def _update_absent_share(share: SiteShare, remaining_count: int, has_regressed: bool) -> SiteShare:
    """A fill repeats the noise of one delta, which adds up. So a slow fade lasts only while the model gets no worse."""
    weight = share.weight
    if share.missed_count >= GRACE_ROUND_COUNT:
        weight = (weight - weight // remaining_count) // (2 if has_regressed else 1)
    return replace(share, weight=weight, missed_count=share.missed_count + 1)


def update_shares(
    config: PoolConfig,
    history: GateHistory,
    accepted: Mapping[str, AcceptedDelta],
    mean: RoundMean,
    omitted_sites: Collection[str],
    has_regressed: bool = False,
    limits_fade: bool = False,
) -> SiteShares | UnsetType:
    """Return the state after a published round. It drops the references of ``omitted_sites``.

    Steady shares hide nothing from members that read all deltas, and a large pool needs none. With
    ``limits_fade``, a site that has left fades over no more rounds than it took part in.
    """
    previous, limit = select_shares(config, history), config.gates.steady_share_limit
    limit = DEFAULT_STEADY_SHARE_LIMIT if limit is UNSET else limit
    # The margin keeps a pool near the limit from starting again in every other round.
    if config.has_open_deltas or len(accepted) >= (limit if previous else limit * 7 // 8):
        return UNSET
    shares = previous or assume_steady_weight(config, FULL_WEIGHT)
    sites = {}
    for site, share in shares.sites.items():
        remaining_count = share.payload.round_number + MAX_REFERENCE_AGE - mean.update.round_number
        if limits_fade:
            remaining_count = min(remaining_count, GRACE_ROUND_COUNT + share.accepted_count - share.missed_count)
        if site not in accepted and site not in omitted_sites and remaining_count > 0:
            sites[site] = _update_absent_share(share, remaining_count, has_regressed)
    for site, delta in accepted.items():
        sites[site] = _update_present_share(shares.sites.get(site), delta, shares.rate)
        if site in omitted_sites:
            weight = min(sites[site].weight, (delta.measurements.gate_weight or 0) << WEIGHT_BITS)
            sites[site] = _replace_reference(replace(sites[site], weight=weight), delta)
    # Sites that join together mask each other, so a pool of mostly new sites adapts quickly.
    horizon = min(1 + statistics.median_low(sites[site].accepted_count for site in accepted), MAX_HORIZON)
    return replace(shares, rate=FULL_WEIGHT // horizon, means=(*shares.means, mean)).with_sites(sites)
