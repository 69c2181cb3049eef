"""The rules by which an organization counts once, however many sites it has. See journal/organizations.md.

A round's roster fixes the organizations, and each accepted verdict repeats that of its site. A site that is alone in
its organization has no ``Affiliation``, so these rules leave the rounds of format versions 1 to 4 unchanged.
"""

import statistics
from collections import Counter
from collections.abc import Iterable, Sequence

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.protocol.data_keys import DataKey
from coframe.protocol.errors import Reason
from coframe.protocol.gate_config import VOTE_ORDER, Measurements, Vote
from coframe.protocol.members import Affiliation, Member
from coframe.protocol.rounds import Refusal, Verdict


def count_organizations(sites: Iterable[Member]) -> int:
    return len({site.organization_key for site in sites})


def build_affiliations(sites: Sequence[Member], data_key: DataKey) -> dict[str, Affiliation]:
    """Return the entries of those of ``sites`` that share their organization with another one."""
    affiliations = {
        key: Affiliation(data_key.derive_bytes("organization", key.encode()).hex()[:16], site_count)
        for key, site_count in Counter(site.organization_key for site in sites).items()
        if site_count > 1
    }
    return {site.name: affiliations[site.organization_key] for site in sites if site.organization_key in affiliations}


def group_by_organization(measurements: Sequence[Measurements]) -> list[list[int]]:
    """Return the indices in ``measurements`` of each organization's deltas, in the order of their first deltas."""
    groups: dict[str | int, list[int]] = {}
    for index, measured in enumerate(measurements):
        groups.setdefault(measured.affiliation.label if measured.affiliation else index, []).append(index)
    return list(groups.values())


def find_quorum_shortfall(verdicts: Iterable[Verdict], quorum: int) -> Refusal | None:
    """Return the round's skip, unless ``verdicts`` accept deltas of ``quorum`` organizations."""
    accepted = [verdict.measurements for verdict in verdicts if verdict.measurements and not verdict.refusal]
    if len(accepted) < quorum:
        return Refusal(Reason.BELOW_QUORUM, f"{len(accepted)} deltas were accepted, but the quorum is {quorum}")
    if len(group_by_organization(accepted)) < quorum:  # Every site reads the message, so it omits that number.
        message = f"{len(accepted)} deltas were accepted, but from fewer organizations than the quorum of {quorum}"
        return Refusal(Reason.BELOW_QUORUM, message)
    return None


def divide_weight(measured: Measurements, affiliation: Affiliation | UnsetType) -> Measurements:
    """Give an accepted delta its site's part of the organization's weight.

    A weight is at least 1. If the part is less, the clip takes the remaining factor, so a penalty keeps its effect.
    """
    if affiliation is UNSET:
        return measured
    clip = measured.clip * min(measured.weight, affiliation.site_count) // affiliation.site_count
    weight = max(1, measured.weight // affiliation.site_count)
    return replace(measured, weight=weight, clip=clip, affiliation=affiliation)


def merge_votes(measurements: Sequence[Measurements]) -> list[Vote | UnsetType]:
    """Return each organization's vote on the base: the median of its voting sites. A tie does not approve."""
    groups = ([measurements[index].approves_base for index in group] for group in group_by_organization(measurements))
    ranks = ([VOTE_ORDER.index(vote) for vote in votes if vote is not UNSET] for votes in groups)
    return [VOTE_ORDER[statistics.median_low(row)] if row else UNSET for row in ranks]
