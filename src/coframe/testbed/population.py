"""The simulated sites of a workload: names, behaviors, links and keys."""

import itertools
import random
from collections.abc import Sequence
from dataclasses import dataclass, replace

from coframe.protocol.encoding import derive_bytes
from coframe.protocol.signatures import SigningKey
from coframe.testbed.workload import MAX_SITE_TRANSITION_COUNT, Behavior, Quantity, Workload, draw_quantity

SITE_NAME_PREFIX = "simulated-"
MIN_LINK_MBIT_S = 0.1


@dataclass(frozen=True)
class SiteProfile:
    index: int
    name: str
    behavior: Behavior
    strength: float | None
    data_seed: int
    uplink_mbit_s: float | None
    downlink_mbit_s: float | None
    round_trip_ms: float
    transition_count: int
    original_index: int | None = None  # For copied_delta: the site whose delta it copies.
    region: str | None = None  # None in a workload without links.
    organization: str | None = None


def create_generator(seed: int, *labels: object) -> random.Random:
    """Return a generator whose sequence depends only on ``seed`` and ``labels``, in every process."""
    return random.Random(derive_bytes("simulation", *(str(part).encode() for part in (seed, *labels))))


def draw_population(workload: Workload) -> list[SiteProfile]:
    """Return all sites. The data and the links of a site do not depend on the groups, so controls are comparable."""
    site_count = workload.run.participant_count
    roles = [
        (group.behavior, group.strength, group.organization) for group in workload.group for _ in range(group.count)
    ]
    roles += [(Behavior.HONEST, None, None)] * (site_count - len(roles))
    indexes = create_generator(workload.seed, "roles").sample(range(site_count), site_count)
    roles_by_index = dict(zip(indexes, roles, strict=True))
    sites = [_draw_profile(workload, index, *roles_by_index[index]) for index in range(site_count)]
    copiers = [site for site in sites if site.behavior is Behavior.COPIED_DELTA]
    originals = [site for site in sites if site.behavior is Behavior.HONEST]
    originals = originals or [site for site in sites if site.behavior is not Behavior.COPIED_DELTA]
    for copier, original in zip(copiers, itertools.cycle(originals)):
        sites[copier.index] = replace(copier, original_index=original.index, region=original.region)
    return sites


def partition_sites(sites: Sequence[SiteProfile], part_count: int) -> list[list[SiteProfile]]:
    """Deal the sites to ``part_count`` parts. A site that copies a delta goes with the site that it copies."""
    independent_indexes = [site.index for site in sites if site.original_index is None]
    part_indexes = {index: position % part_count for position, index in enumerate(independent_indexes)}
    parts: list[list[SiteProfile]] = [[] for _ in range(part_count)]
    for site in sites:
        parts[part_indexes[site.index if site.original_index is None else site.original_index]].append(site)
    return parts


def partition_sites_by_region(sites: Sequence[SiteProfile], part_count: int) -> list[list[SiteProfile]]:
    """Return parts that each have sites of one region. Each region gets an equal number of parts, and at least one."""
    regions = dict.fromkeys(site.region for site in sites)
    return [
        part
        for region in regions
        for part in partition_sites(
            [site for site in sites if site.region == region], max(1, part_count // len(regions))
        )
        if part
    ]


def _draw_profile(
    workload: Workload, index: int, behavior: Behavior, strength: float | None, organization: str | None
) -> SiteProfile:
    def draw(label: str, quantity: Quantity) -> float:
        return draw_quantity(quantity, create_generator(workload.seed, label, index))

    def draw_rate(label: str, quantity: Quantity | None) -> float | None:
        return None if quantity is None else max(draw(label, quantity), MIN_LINK_MBIT_S)

    traffic, regions = workload.traffic, sorted(set(workload.pool.list_regions()))
    return SiteProfile(
        index=index,
        name=f"{SITE_NAME_PREFIX}{index:04}",
        behavior=behavior,
        strength=strength,
        data_seed=create_generator(workload.seed, "data", index).randrange(1 << 24, 1 << 31),
        uplink_mbit_s=draw_rate("uplink", traffic.uplink_mbit_s),
        downlink_mbit_s=draw_rate("downlink", traffic.downlink_mbit_s),
        round_trip_ms=draw("round trip", traffic.round_trip_ms),
        transition_count=round(min(draw("transitions", traffic.site_transition_count), MAX_SITE_TRANSITION_COUNT)),
        region=regions[index % len(regions)] if workload.links else None,
        organization=organization,
    )


def derive_site_key(administrator_key: SigningKey, name: str) -> SigningKey:
    """Return the key of a simulated site. Every client machine derives it, so no key crosses the network."""
    return SigningKey(derive_bytes("simulated site key", administrator_key.seed, name.encode()))
