"""Checks that each round's roster, configuration and revert follow from requests that lead to the root's signature."""

from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass

from msgspec import UNSET

from coframe.protocol.administration import AuthorizedState, ChangeProof, PoolFacts, apply_proof
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import IntegrityError, Reason, RefusalError
from coframe.protocol.members import Member, Roster
from coframe.protocol.rounds import ZERO_DIGEST, RoundRecord, RoundReport
from coframe.protocol.standings import select_roster_sites
from coframe.replay.history_checks import require_equal
from coframe.replay.pool_history import PoolHistory
from coframe.replay.recomputation import Recomputer

MAX_SEARCHED_ROUND_COUNT = 256  # Before a replay's first round, for the newest change. Each costs a report's download.


@dataclass
class AuthorityCache:
    """Carries the members and the settings from one replay to that of the following rounds."""

    state: AuthorizedState | None = None  # Of the newest round that was checked.


class AuthorityChecker:
    """Only the regions' signatures vouch for the anchor of a round before the replay's first one."""

    def __init__(self, recomputer: Recomputer, history: PoolHistory, cache: AuthorityCache | None = None) -> None:
        self._recomputer, self._history, self._trust_root = recomputer, history, history.build_trust_root()
        self._cache = cache or AuthorityCache()
        self._is_gap_reported = False

    def _find_state(self, record: RoundRecord) -> AuthorizedState | None:
        state = self._cache.state
        return state if state is not None and hash_message(state.anchor) == record.anchor_hash else None

    async def load_state(
        self, previous: RoundReport, fetch_report: Callable[[int], Awaitable[RoundReport | None]]
    ) -> None:
        """Derive the state of ``previous`` from the newest proof up to that round, if the pool still serves it."""
        records = [previous.record]
        if self._find_state(previous.record) is not None:
            return
        try:
            while (record := records[-1]).changes is UNSET:
                if record.anchor_hash is UNSET or record.round_number == 1 or len(records) == MAX_SEARCHED_ROUND_COUNT:
                    return
                report = await fetch_report(record.round_number - 1)
                if report is None or report.record.secret_hash == ZERO_DIGEST:
                    return
                records.append(report.record)
            proof = await self._recomputer.read_message(record.changes, ChangeProof)
        except RefusalError as error:
            if error.reason not in (Reason.NOT_FOUND, Reason.FORBIDDEN):
                raise
            return
        for record in reversed(records):
            state = self._apply_proof(record, proof)
            proof = ChangeProof(state.anchor, state.members, {})

    def _apply_proof(self, record: RoundRecord, proof: ChangeProof) -> AuthorizedState:
        roots = self._trust_root.chain.roots if self._trust_root.chain else ()
        parent = self._history.revisions[record.parent_revision].message
        facts = PoolFacts(
            self._history.pool,
            [key for root in roots for key in root.message.list_signing_keys()],
            self._history.revisions[0].message.config,
            parent.round_number,
            record.round_number,
            parent.version,
        )
        state = apply_proof(proof, facts)
        require_equal("the hash of the anchor", record.anchor_hash, hash_message(state.anchor))
        self._cache.state = state
        return state

    def _follows_checkpoint(self, report: RoundReport) -> bool:
        """Return whether the round is known to have opened after the root last required two regions."""
        if (checkpoint := self._trust_root.checkpoint) is None:
            return False
        record = report.record
        if record.parent_revision != checkpoint.revision or checkpoint.record_hash is None:
            return record.parent_revision >= checkpoint.revision
        return report.revision is not None and hash_message(record) != checkpoint.record_hash

    def _report_gap(self, record: RoundRecord, cause: str) -> list[str]:
        """One line stands for consecutive rounds."""
        is_reported, self._is_gap_reported = self._is_gap_reported, True
        subject = f"the members and settings from round {record.round_number} until their next verified change"
        return [] if is_reported else [f"that administrators signed {subject}, since {cause}"]

    async def check_round(self, report: RoundReport, previous: RoundReport | None) -> list[str]:
        """Call this for each round that is not lost, in order. Return what this replay could not check."""
        record = report.record
        is_continued = previous.record.secret_hash != ZERO_DIGEST if previous else record.round_number == 1
        if record.anchor_hash is UNSET:
            if not self._follows_checkpoint(report):  # The pool had one region.
                return []
            if previous and is_continued and previous.record.anchor_hash and self._follows_checkpoint(previous):
                raise IntegrityError("the hash of the anchor is missing, although the pool requires two regions")
            # Rounds can open between the root's read of its checkpoint and its adoption of the members.
            return self._report_gap(record, "that round has no anchor")
        if record.changes is not UNSET:
            proof = await self._recomputer.read_message(record.changes, ChangeProof)
            require_equal("the round of the previous anchor", proof.anchor.round_number, record.round_number - 1)
            known_hashes = {*self._trust_root.anchor_hashes, previous.record.anchor_hash if previous else UNSET}
            is_linked = hash_message(proof.anchor) in known_hashes
            if is_continued and not is_linked:
                raise IntegrityError("the changes start from an anchor of neither the previous round nor the root")
            self._is_gap_reported = False
            unchecked = [] if is_linked else self._report_gap(record, "the round before it is not in the replay")
            return unchecked + await self._check_state(report, previous, self._apply_proof(record, proof))
        if is_continued and not (previous and previous.record.anchor_hash):
            raise IntegrityError("the first round with an anchor lacks the members that the root has signed")
        if previous is not None and is_continued:
            if (state := self._find_state(previous.record)) is not None:
                proof = ChangeProof(state.anchor, state.members, {})
                return await self._check_state(report, previous, self._apply_proof(record, proof))
            await self._check_unchanged_inputs(record, previous.record)
        return self._report_gap(record, "their last change is not in the replay")

    async def _check_unchanged_inputs(self, record: RoundRecord, previous: RoundRecord) -> None:
        """Without the members, a site that joins or leaves the roster may have ended or begun a suspension."""
        subject = "the hash of the anchor covers no change, but"
        require_equal(f"{subject} the configuration", record.config, previous.config)
        old, new = [
            (await self._recomputer.read_message(item.roster, Roster)).public_keys for item in (previous, record)
        ]
        for name in sorted(old.keys() & new.keys()):
            require_equal(f"{subject} the roster's key of site {name!r}", new[name], old[name])

    async def _check_state(
        self, report: RoundReport, previous: RoundReport | None, state: AuthorizedState
    ) -> list[str]:
        record = report.record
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
