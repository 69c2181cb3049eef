"""Checks that each round's roster, configuration and revert follow from requests that lead to the root's signature."""

from collections import Counter
from collections.abc import Sequence

from msgspec import UNSET

from coframe.protocol.administration import AuthorizedState, ChangeProof, PoolFacts, apply_proof
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import IntegrityError
from coframe.protocol.members import Member, Roster
from coframe.protocol.rounds import ZERO_DIGEST, RoundReport
from coframe.protocol.standings import select_roster_sites
from coframe.replay.history_checks import require_equal
from coframe.replay.pool_history import PoolHistory
from coframe.replay.recomputation import Recomputer


class AuthorityChecker:
    """Where a replay starts, and after a lost round, the regions' signatures of the next round vouch for its anchor."""

    def __init__(self, recomputer: Recomputer, history: PoolHistory) -> None:
        self._recomputer, self._history, self._trust_root = recomputer, history, history.build_trust_root()
        self._state: AuthorizedState | None = None

    async def check_round(self, report: RoundReport, previous: RoundReport | None) -> list[str]:
        """Call this for each round that is not lost, in order. Return what only the nodes could check."""
        record, state = report.record, self._state
        if record.anchor_hash is UNSET:  # The pool had one region.
            return []
        is_continued = previous.record.secret_hash != ZERO_DIGEST if previous else record.round_number == 1
        known_hashes = {*self._trust_root.anchor_hashes, previous.record.anchor_hash if previous else UNSET}
        if record.changes is not UNSET:
            proof = await self._recomputer.read_message(record.changes, ChangeProof)
            require_equal("the round of the previous anchor", proof.anchor.round_number, record.round_number - 1)
            if is_continued and hash_message(proof.anchor) not in known_hashes:
                raise IntegrityError("the changes start from an anchor of neither the previous round nor the root")
        elif is_continued and not (previous and previous.record.anchor_hash):
            raise IntegrityError("the first round with an anchor lacks the members that the root has signed")
        elif state is not None and state.anchor.round_number == record.round_number - 1:
            proof = ChangeProof(state.anchor, state.members, {})
        else:
            return []
        roots = self._trust_root.chain.roots if self._trust_root.chain else ()
        facts = PoolFacts(
            self._history.pool,
            [keys.signing_key for root in roots for keys in root.message.keys],
            self._history.revisions[0].message.config,
            self._history.revisions[record.parent_revision].message.round_number,
            record.round_number,
        )
        self._state = state = apply_proof(proof, facts)
        require_equal("the hash of the anchor", record.anchor_hash, hash_message(state.anchor))
        require_equal("the configuration", record.config, state.settings.config)
        if (last_round := state.settings.last_round) is not None and record.round_number > last_round:
            raise IntegrityError(f"the administrator allowed no round after {last_round}")
        if previous is not None or record.round_number == 1:
            sites = select_roster_sites(state.members, previous.standings if previous else {}, record.round_number)
            _check_roster(await self._recomputer.read_message(record.roster, Roster), sites)
        revert_to = record.base_revision if record.is_revert else None
        if revert_to == (requested := state.settings.revert_to):
            return []
        if revert_to is None or (requested is not None and revert_to > requested):
            raise IntegrityError(f"the round reverts to revision {revert_to}, expected {requested}")
        return [f"that round {record.round_number} lacked the weights of every revision after {revert_to}"]


def _check_roster(roster: Roster, sites: Sequence[Member]) -> None:
    """The labels need the data key, so only their grouping is compared."""
    public_keys = {site.name: site.public_key for site in sites}
    for name in sorted(public_keys.keys() | roster.public_keys.keys()):
        require_equal(f"the roster's key of site {name!r}", roster.public_keys.get(name), public_keys.get(name))
    counts, affiliations = Counter(site.organization_key for site in sites), roster.affiliations or {}
    labels: dict[str, str] = {}
    for site in sites:
        affiliation = affiliations.get(site.name)
        actual_count = affiliation.site_count if affiliation else 1
        require_equal(f"the size of the organization of {site.name!r}", actual_count, counts[site.organization_key])
        if affiliation is not None:
            expected = labels.setdefault(site.organization_key, affiliation.label)
            require_equal(f"the label of site {site.name!r}", affiliation.label, expected)
    require_equal("the roster's organization count", roster.organization_count, len(counts))
