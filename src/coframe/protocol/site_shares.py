"""The state that keeps each site's share of the revisions steady. It is as confidential as the deltas."""

from collections.abc import Iterable, Mapping
from typing import Annotated

import msgspec
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Count, Digest, HashedMessage, Message, PositiveCount
from coframe.protocol.members import MemberName, Roster


class RoundMean(Message, frozen=True):
    """A round's mean delta is ``update * update_factor - previous_update * previous_factor + base * weight_decay``."""

    update: BlobRef
    update_factor: Count  # Q16
    previous_update: BlobRef | None
    previous_factor: Count  # Q16


class SiteShare(Message, frozen=True):
    """A site's steady weight, and the stored delta that fills what a round's own delta leaves of it."""

    weight: Annotated[int, msgspec.Meta(ge=0, le=1 << 16)]  # In 1/256 of a delta's weight.
    accepted_count: PositiveCount  # Published rounds with a delta of the site.
    missed_count: Count  # Published rounds since the latest of them.
    payload: BlobRef  # Of the reference delta.
    clip: Annotated[int, msgspec.Meta(ge=0, le=1 << 16)]  # Q16, of the reference delta.
    public_key: Digest | UnsetType = UNSET  # Version 6. The site's, in the round of the reference delta.


class SiteShares(HashedMessage, frozen=True):
    """The digests of the payloads, which no other site knows, keep the hash from confirming a guess."""

    hash_domain = "SiteShares"

    config_hash: Digest  # Of the settings that give the payloads their meaning, and decide who reads them.
    rate: Annotated[int, msgspec.Meta(ge=1, le=256)]  # Q8, of the moving averages. Also the weight of a new site.
    sites: dict[MemberName, SiteShare]
    means: tuple[RoundMean, ...]  # Of the rounds of the reference deltas, in order.

    def get_mean(self, site: str) -> RoundMean:
        round_number = self.sites[site].payload.round_number
        return next(mean for mean in self.means if mean.update.round_number == round_number)

    def list_removed_sites(self, roster: Roster) -> list[str]:
        """No delta of a revoked or suspended site, or of a replaced key, counts again."""
        keys = roster.public_keys
        return [
            site
            for site, share in self.sites.items()
            if site not in keys or share.public_key not in (UNSET, keys[site])
        ]

    def with_sites(self, sites: Mapping[str, SiteShare]) -> "SiteShares":
        """Return the shares of ``sites``, without the means that none of their reference deltas needs."""
        round_numbers = {share.payload.round_number for share in sites.values()}
        means = tuple(mean for mean in self.means if mean.update.round_number in round_numbers)
        return replace(self, sites=dict(sorted(sites.items())), means=means)

    def list_blobs(self, sites: Iterable[str]) -> list[BlobRef]:
        """Return what the fills of ``sites`` are computed from."""
        blobs: list[BlobRef | None] = []
        for site in sites:
            mean = self.get_mean(site)
            blobs += self.sites[site].payload, mean.update, mean.previous_update
        return list(dict.fromkeys(filter(None, blobs)))
