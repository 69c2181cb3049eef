"""Compares the adopted log with the stored chain: what stays, which rounds are lost, and which weights remain."""

from bisect import bisect_right
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import islice

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.node.recovery.inputs import (
    LOST_REPORTS_KEY,
    SuppliedResult,
    list_supplied_weights,
    read_supplied_headers,
    read_supplied_results,
)
from coframe.node.recovery.mode import RecoveryPlan
from coframe.node.recovery.unlogged_heads import FIRST_LOGGED_VERSION, read_senders, select_sent_headers
from coframe.node.state.ledger import RESULT_PREFIX, REVISION_PREFIX, Ledger, RoundCarryover, RoundState
from coframe.node.state.records import Records
from coframe.node.state.weight_rebuilder import rebuild_weights
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import MAX_INTEGER, decode_message, hash_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.pool_log import RecoveryNeeds
from coframe.protocol.round_copies import MAX_KEPT_ROUND_COUNT
from coframe.protocol.rounds import Revision, RoundRecord, RoundReport, RoundResult
from coframe.protocol.snapshots import get_interval_start, list_update_chain
from coframe.storage.blobs import BlobStore
from coframe.storage.blobs.presence import find_blob, has_blob, is_proof_of_absence
from coframe.storage.clock import get_unix_time_ms
from coframe.storage.metadata import MetadataStore

MAX_REQUESTED_ANCESTOR_COUNT = 8  # If no site has the head's weights, a site that lags may have an ancestor's.


@dataclass(frozen=True)
class ChainChanges:
    """What a recovery writes if the stored round state is not the adopted one."""

    state: RoundState  # If rounds are lost, it lacks their last result.
    chain: list[Revision]
    kept_revision_count: int
    kept_round_count: int
    stored_revision_count: int
    stored_round_count: int
    lost_rounds: range
    carryover: RoundCarryover  # With a best revision whose weights the pool has.
    base: Revision  # The head, or else its nearest ancestor whose weights the pool has.
    revert_to: int | None
    recovered_numbers: set[int] = field(default_factory=set)  # The new revisions whose weights the pool has.
    supplied_results: Sequence[RoundResult] = ()  # From the sites' copies. They follow the kept ones.
    missing_round: int = 0  # The first ended round whose copy the recovery lacks, or 0.


def link_chain(stored: Sequence[Revision], head: Revision, headers: Iterable[Revision]) -> tuple[list[Revision], int]:
    """Return the revisions up to ``head`` that ``stored`` lacks, and the number of the first one.

    Only hashes select the headers. If one is missing, the first revision's parent is not in ``stored``.
    """
    by_hash, added, revision = {hash_message(header): header for header in headers}, [], head
    while revision.number >= len(stored) or stored[revision.number] != revision:
        added.append(revision)
        is_linked = 0 < revision.number <= len(stored) and (
            hash_message(stored[revision.number - 1]) == revision.parent_hash
        )
        if is_linked or revision.parent_hash not in by_hash:
            break
        revision = by_hash[revision.parent_hash]
    return added[::-1], head.number + 1 - len(added)


def extend_head(head: Revision, headers: Iterable[Revision]) -> Revision:
    """Return the newest descendant of ``head`` among ``headers``."""
    children = {header.parent_hash: header for header in headers}
    while (child := children.get(hash_message(head))) is not None:
        head = child
    return head


def extend_unlogged_head(head: Revision, headers: Iterable[Revision]) -> Revision:
    """Only a release without a log can have published a revision that the adopted log does not name."""
    if head.version >= FIRST_LOGGED_VERSION:
        return head
    return extend_head(head, (header for header in headers if header.version < FIRST_LOGGED_VERSION))


def is_unlogged_sibling(header: Revision, head: Revision) -> bool:
    """Return whether a release without a log has signed both as the same revision."""
    return header.number == head.number and header != head and max(header.version, head.version) < FIRST_LOGGED_VERSION


def find_head_after(chain: Sequence[Revision], round_number: int) -> Revision:
    return chain[bisect_right(chain, round_number, key=lambda revision: revision.round_number) - 1]


def count_kept_results(
    stored: Sequence[RoundResult], chain: Sequence[Revision], logged: Mapping[int, RoundResult]
) -> int:
    """Return the length of the prefix of ``stored`` that neither ``chain`` nor a logged result contradicts."""
    for count, result in enumerate(stored):
        other = logged.get(result.round_number, result)
        is_placeholder = any(item.skip and item.skip.reason is Reason.ROUND_LOST for item in (result, other))
        if result.head_hash != hash_message(find_head_after(chain, count + 1)) or not (
            is_placeholder or result == other
        ):
            return count
    return len(stored)


def link_results(
    kept: Sequence[RoundResult],
    supplied: Iterable[SuppliedResult],
    chain: Sequence[Revision],
    logged: Mapping[int, RoundResult],
) -> list[RoundResult]:
    """Return the ``supplied`` results that continue ``kept``, and that neither ``chain`` nor the log contradicts."""
    successors = {
        (item.result.round_number, item.previous_report): item.result
        for item in supplied
        if item.result.head_hash == hash_message(find_head_after(chain, item.result.round_number))
        and logged.get(item.result.round_number, item.result) == item.result
    }
    results = list(kept)
    while (result := successors.get((len(results) + 1, results[-1].report if results else None))) is not None:
        results.append(result)
    return results[len(kept) :]


def walk_ancestors(chain: Sequence[Revision], number: int) -> Iterator[Revision]:
    """Yield revision ``number``, its base, that one's base and so on. This omits what a revert has discarded."""
    yield (revision := chain[number])
    while revision.number > 0:
        yield (revision := chain[revision.base_revision])


async def lacks_next_inputs(
    blobs: BlobStore, ledger: Ledger, report: RoundReport, is_majority_sufficient: bool = False
) -> bool:
    """Return whether the best weights or the momentum of the round after ``report`` are proven lost."""
    inputs = [(await ledger.get_revision(report.best_revision)).weights]
    if report.revision and report.revision.update and not report.get_next_history().reverts_to_best:
        inputs.append(report.revision.update)
    return not all([await has_blob(blobs, blob, is_majority_sufficient) for blob in inputs])


class _WeightFinder:
    def __init__(self, blobs: BlobStore, chain: Sequence[Revision], stored_count: int, supplied: set[BlobRef]) -> None:
        self._blobs, self._chain, self._stored_count, self._supplied = blobs, chain, stored_count, supplied
        self._results: dict[int, bool] = {}
        self.missing: list[BlobRef] = []  # Those that a site may hold, and that would be better than the result.

    def list_recovered_numbers(self) -> set[int]:
        new_revisions = self._chain[self._stored_count :]
        return {item.number for item in new_revisions if self._results.get(item.number, item.weights in self._supplied)}

    async def _has_weights(self, revision: Revision) -> bool:
        if revision.number < self._stored_count or revision.weights in self._supplied:
            return await has_blob(self._blobs, revision.weights)
        if (data := await self._find_weights(revision)) is None:
            return False
        await self._blobs.put(revision.weights, data)  # They may be in the archive only.
        return True

    async def _find_weights(self, revision: Revision) -> memoryview | None:
        """The metadata lacks ``revision``, so the blob store cannot find the updates that lead to it."""
        if (data := await find_blob(self._blobs, revision.weights, is_majority_sufficient=True)) is not None:
            return data
        interval = self._chain[get_interval_start(revision.number) : revision.number]
        chain = list_update_chain({item.number: item for item in interval}, revision)
        try:
            return await rebuild_weights(self._blobs, chain) if len(chain) > 1 else None
        except RefusalError as error:
            if not is_proof_of_absence(error, is_majority_sufficient=True):
                raise
            return None

    async def find_ancestor(self, number: int) -> Revision:
        """Return revision ``number``, or else its nearest ancestor, whose weights the pool has."""
        for depth, revision in enumerate(walk_ancestors(self._chain, number)):
            is_near = depth < MAX_REQUESTED_ANCESTOR_COUNT
            if revision.number not in self._results:
                is_known = revision.number < self._stored_count or revision.weights in self._supplied
                self._results[revision.number] = (is_near or is_known) and await self._has_weights(revision)
            if self._results[revision.number]:
                return revision
            if is_near and revision.weights not in self.missing:
                self.missing.append(revision.weights)
        raise RefusalError(Reason.NOT_FOUND, f"no node has the weights of revision {number} or of any of its ancestors")


class ChainPlanner:
    def __init__(self, metadata: MetadataStore, blobs: BlobStore, ledger: Ledger, records: Records) -> None:
        self._metadata = metadata
        self._blobs = blobs
        self._ledger = ledger
        self._records = records

    async def plan_recovery(
        self, logged_states: Sequence[RoundState], require_current: Callable[[], Awaitable[None]]
    ) -> tuple[RecoveryPlan, ChainChanges | None]:
        """``logged_states`` are the round states in the adopted log, in order. The other logged records are installed.

        A backup of a release without a log has none. Its chain continues with the headers that the sites supply.
        ``require_current`` raises if another node has advanced the recovery, and so may have changed the records.
        """
        stored, headers = await self._ledger.get_state(), await read_supplied_headers(self._metadata)
        senders = await read_senders(self._metadata) if headers else {}
        sent_headers, known_head = select_sent_headers(headers, senders), (logged_states or [stored])[-1].head
        if logged_states:
            target, first_revision = logged_states[-1], None
            if (head := extend_unlogged_head(target.head, sent_headers)) != target.head:
                target = replace(target, phase="ended", head=head)
        else:
            written = await self._ledger.list_revisions(stored.head.number + 1, MAX_INTEGER // 2)
            headers += written
            target = replace(stored, head=extend_head(stored.head, [*sent_headers, *written]))
            first_revision = target.head.number + 1
        head_senders = senders.get(hash_message(target.head)) if target.head != known_head else None
        if head_senders:  # The other sites confirm it by sending it too.
            first_revision = known_head.number + 1
        revert_to = (await self._ledger.get_settings()).revert_to
        changes, missing_weights, lacks_headers = None, list[BlobRef](), False
        if (
            not await self._is_stored(stored, target)
            or await self._lacks_newest_blobs(stored, revert_to)
            or await self._find_outdated_placeholder(stored, target)
        ):
            revisions = [decode_message(item, Revision) for item in await self._list_values(REVISION_PREFIX)]
            added, kept_count = link_chain(revisions, target.head, [*headers, *(item.head for item in logged_states)])
            parent_hashes = [hash_message(item) for item in islice(revisions, max(kept_count - 1, 0), kept_count)]
            last_round = max(target.round_number, target.head.round_number)  # Also if its revisions are abandoned.
            if lacks_headers := bool(added) and [added[0].parent_hash] != parent_hashes:
                first_revision = min(kept_count - 1, len(revisions))
                target, logged_states, added, kept_count = stored, (), [], stored.head.number + 1
            chain = [*revisions[:kept_count], *added]
            changes, missing_weights = await self._plan_changes(
                stored, target, logged_states, chain, kept_count, len(revisions), revert_to, last_round, require_current
            )
            target, revert_to = changes.state, changes.revert_to
        has_fork = any(is_unlogged_sibling(header, target.head) for header in sent_headers)
        missing_round = changes.missing_round if changes and not lacks_headers else 0
        if not missing_round and not lacks_headers:  # Last, since a copy that no site has blocks every other.
            missing_round = await self._find_lost_report(target.ended_round_number)
        has_needs = first_revision is not None or bool(missing_weights) or missing_round > 0
        plan = RecoveryPlan(
            stored_revision=stored.head.number,
            stored_round=stored.ended_round_number,
            head_revision=target.head.number,
            head_hash=hash_message(target.head),
            weights_revision=target.head.number if revert_to is None else revert_to,
            round_number=max(
                target.round_number, target.head.round_number, *(changes.lost_rounds[-1:] if changes else ())
            ),
            lost_round_count=len(changes.lost_rounds) if changes else 0,
            needs=RecoveryNeeds(first_revision, tuple(missing_weights)) if has_needs else None,
            lacks_headers=lacks_headers,
            has_fork=has_fork,
            head_senders=tuple(sorted(head_senders)) if head_senders else UNSET,
            missing_round=missing_round or UNSET,
        )
        return plan, changes

    async def _list_values(self, prefix: str) -> Iterable[bytes]:
        return (await self._metadata.get_prefix(prefix)).values()

    async def _find_lost_report(self, ended_round: int) -> int:
        """Return the first round that a site may keep, and whose report a restore's backup lacked, or 0."""
        for number in decode_message(await self._metadata.get(LOST_REPORTS_KEY) or b"[]", list[int]):
            if ended_round - MAX_KEPT_ROUND_COUNT < number <= ended_round:
                for result in await self._ledger.list_results(number, 1):
                    if not await has_blob(self._blobs, result.report, is_majority_sufficient=True):
                        return number
        return 0

    async def _is_stored(self, stored: RoundState, target: RoundState) -> bool:
        """An interrupted recovery can leave revisions and results beyond the round state."""
        return (
            (stored.head, stored.record, stored.result) == (target.head, target.record, target.result)
            and not await self._ledger.list_revisions(stored.head.number + 1, 1)
            and not await self._ledger.list_results(stored.ended_round_number + 1, 1)
        )

    async def _find_outdated_placeholder(self, stored: RoundState, target: RoundState) -> int | None:
        """Return the first lost round to write again, since the best weights that it gave up have returned.

        The regions accept another best revision than the signed one only while its weights are absent.
        """
        result, carryover = stored.result, await self._ledger.get_carryover()
        if target.phase != "ended" or result is None or result != target.result or carryover is None:
            return None
        results = await self._ledger.list_results(carryover.round_number, MAX_INTEGER // 2)
        if not results or any(item.skip is None or item.skip.reason is not Reason.ROUND_LOST for item in results):
            return None
        if carryover.best_revision > stored.head.number or not await has_blob(self._blobs, result.report):
            return None
        report = await self._records.read_message(result.report, RoundReport)
        if report.best_revision == carryover.best_revision:
            return None
        weights = (await self._ledger.get_revision(carryover.best_revision)).weights
        return carryover.round_number if await has_blob(self._blobs, weights, is_majority_sufficient=True) else None

    async def _lacks_newest_blobs(self, stored: RoundState, revert_to: int | None) -> bool:
        """The metadata can come from a later disk than the blobs. Check those without which no round can follow."""
        if stored.phase == "ended":
            base = stored.head if revert_to is None else await self._ledger.get_revision(revert_to)
            has_blobs = await has_blob(self._blobs, base.weights)
        else:
            has_blobs = await self._has_round_blobs(stored.require_record())
        if has_blobs and (stored.result is None or await self._can_follow(stored.result)):
            return False
        # Disks that lack even the first round may only be unmounted, and a recovery would discard rounds for good.
        return stored.ended_round_number <= 1 or (
            await self._has_volume() and await has_blob(self._blobs, (await self._ledger.get_result(1)).report)
        )

    async def _has_volume(self) -> bool:
        """Every node has the genesis from its first start. Unlike a report, it never comes from the archive."""
        return await has_blob(self._blobs, (await self._ledger.get_revision(0)).weights)

    async def _has_blobs(self, *blobs: BlobRef | UnsetType | None) -> bool:
        return all([await has_blob(self._blobs, blob) for blob in dict.fromkeys(blobs) if blob])

    async def _has_round_blobs(self, record: RoundRecord) -> bool:
        blobs = *record.list_records(), record.base_weights, record.best_weights, record.previous_update
        return await self._has_blobs(*blobs) and await self._has_blobs(
            *(await self._records.get_config(record.config)).list_blobs()
        )

    async def _can_follow(self, result: RoundResult) -> bool:
        """Return whether the nodes have what the next opening takes from the round of ``result``."""
        if not await has_blob(self._blobs, result.report):
            return False
        report = await self._records.read_message(result.report, RoundReport)
        return not await lacks_next_inputs(self._blobs, self._ledger, report)

    async def _select_usable_results(self, results: list[RoundResult]) -> list[RoundResult]:
        """Return the longest prefix of ``results`` that ends with one whose report the nodes have."""
        for count in range(len(results), 0, -1):
            if await has_blob(self._blobs, results[count - 1].report):
                if count < len(results) and not await self._has_volume():
                    break
                return results[:count]
        if len(results) > 1:
            message = "no node has the genesis, or none has any report; mount the blob volumes, or restore a backup"
            raise RefusalError(Reason.NOT_FOUND, message)
        return []

    async def _plan_changes(
        self,
        stored: RoundState,
        target: RoundState,
        logged_states: Sequence[RoundState],
        chain: list[Revision],
        kept_revision_count: int,
        stored_revision_count: int,
        revert_to: int | None,
        last_round: int,
        require_current: Callable[[], Awaitable[None]],
    ) -> tuple[ChainChanges, list[BlobRef]]:
        """Also return the weights that a site should supply.

        The logged anchor, pause and reinstatements name rounds up to ``last_round``, so none of those numbers recurs.
        """
        is_abandoning = last_round > max(target.round_number, target.head.round_number)
        results = [decode_message(item, RoundResult) for item in await self._list_values(RESULT_PREFIX)]
        logged_results = {item.result.round_number: item.result for item in logged_states if item.result}
        candidates = results[: min(stored.ended_round_number, target.ended_round_number)]
        candidates = candidates[: count_kept_results(candidates, chain, logged_results)]
        if outdated_round := await self._find_outdated_placeholder(stored, target):
            candidates = candidates[: outdated_round - 1]
        kept_results = await self._select_usable_results(candidates)
        stored_count = min(kept_revision_count, (kept_results[-1].head_revision if kept_results else 0) + 1)
        supplied_results = link_results(
            kept_results, await read_supplied_results(self._metadata), chain, logged_results
        )
        supplied_results = [item for item in supplied_results if item.round_number <= target.ended_round_number]
        last_result = next(reversed([*kept_results, *supplied_results]), None)
        first_lost_round = len(kept_results) + len(supplied_results) + 1
        is_in_progress = target.phase != "ended" and not is_abandoning
        if is_in_progress and last_result == target.result and await self._can_continue(stored, target):
            is_same_round = stored.record == target.record
            state = stored if is_same_round else replace(target, opened_at_ms=get_unix_time_ms())
            lost_rounds = range(0)
        else:
            lost_rounds = range(first_lost_round, max(target.round_number, target.head.round_number, last_round) + 1)
            # Sites hold the real record of the last round, and would take another one for a reissued round.
            state = RoundState("ended", target.head, target.record, None, target.opened_at_ms, result=last_result)
            state = replace(state, signatures=(stored.signatures or {}) | (target.signatures or {})).with_signatures(())

        carryover = await self._ledger.get_carryover()
        await require_current()  # Otherwise the carryover or a result can name a revision beyond ``chain``.
        # An earlier discontinuity may have abandoned the revisions of the logged carryover.
        is_abandoning |= carryover is not None and carryover.best_revision > target.head.number
        if carryover is None or carryover.round_number not in lost_rounds or is_abandoning:
            report = last_result and await self._records.read_message(last_result.report, RoundReport)
            carryover = RoundCarryover.from_report(report) if report else RoundCarryover()
            if target.head.round_number > carryover.round_number:  # Nothing has compared the later revisions.
                carryover = replace(carryover, best_revision=target.head.number)
        finder = _WeightFinder(self._blobs, chain, stored_count, set(await list_supplied_weights(self._metadata)))
        base = await finder.find_ancestor(target.head.number)
        if revert_to is not None:
            revert_to = (await finder.find_ancestor(min(revert_to, target.head.number))).number
        elif base != target.head:
            revert_to = base.number
        best = await finder.find_ancestor(carryover.best_revision)
        # The newest revision replaces a lost best one, unless the pool had found it to be a regression.
        if best.number != carryover.best_revision and not carryover.history.reverts_to_best:
            best = base
        needs_opening = state.phase == "ended" and not lost_rounds and revert_to is None
        # A supplied result comes with those inputs, and the ledger lacks its revisions.
        if (
            needs_opening
            and last_result is not None
            and not supplied_results
            and not await self._can_follow(last_result)
        ):
            # The report stays as it is. A round that reverts reads neither its best revision nor its update.
            revert_to = (best if carryover.history.reverts_to_best else base).number
        missing_round = first_lost_round if first_lost_round <= target.ended_round_number else 0
        if last_result is not None and last_result.skip is None:
            update = chain[last_result.head_revision].update
            if update is not None and not await has_blob(self._blobs, update, is_majority_sufficient=True):
                missing_round = last_result.round_number  # Its update is the next round's momentum.
        changes = ChainChanges(
            state=state,
            chain=chain,
            kept_revision_count=kept_revision_count,
            kept_round_count=len(kept_results),
            stored_revision_count=stored_revision_count,
            stored_round_count=len(results),
            lost_rounds=lost_rounds,
            carryover=replace(carryover, best_revision=best.number),
            base=base,
            revert_to=revert_to,
            recovered_numbers=finder.list_recovered_numbers(),
            supplied_results=supplied_results,
            missing_round=missing_round,
        )
        return changes, finder.missing

    async def _can_continue(self, stored: RoundState, target: RoundState) -> bool:
        """Return whether the nodes can run the round of ``target``, whose predecessor they have."""
        record = target.require_record()
        if stored.record == record:
            # At its end they delete its slots, and reveal its secret.
            return stored.phase != "ended" and await self._has_round_blobs(record)
        try:
            return target.phase == "open" and await self._has_round_blobs(record)
        except RefusalError as error:
            if not is_proof_of_absence(error, is_majority_sufficient=True):
                raise
            return False
