"""Builds a round's record from this node's replica: to open the round, or to check another region's proposal."""

import asyncio
from collections.abc import Sequence

from aiohttp import web
from msgspec import UNSET
from msgspec.structs import replace

from coframe.aggregation.shares import select_shares
from coframe.formats import get_round_format
from coframe.formats.budget import compute_round_budget
from coframe.node.http_buffers import build_reply
from coframe.node.keys.history_checker import HistoryChecker
from coframe.node.rounds.opening_inputs import InputReader, OpeningInputs
from coframe.node.runtime import NodeRuntime
from coframe.node.state.base_converter import BaseConverter
from coframe.node.state.ledger import Ledger, RoundState
from coframe.node.state.records import Records
from coframe.node.state.round_view import RoundView
from coframe.protocol.api import PoolSettings
from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob
from coframe.protocol.challenges import FIRST_LATE_AUDIT_VERSION, derive_challenge_key
from coframe.protocol.encoding import Digest, Message, decode_message, encode_message, hash_message
from coframe.protocol.errors import IntegrityError, UnavailableError
from coframe.protocol.gate_config import GateHistory
from coframe.protocol.members import Member, Roster
from coframe.protocol.organizations import build_affiliations
from coframe.protocol.rounds import RoundRecord, build_pre_revert_state, hash_round_secret
from coframe.protocol.standings import select_roster_sites

PROPOSAL_PATH = "/signatures/opening"


class Proposal(Message, frozen=True):
    record: RoundRecord
    secret: Digest
    position: str = ""  # Of the last change that the record includes.


def describe_roster(roster: Roster) -> BlobRef:
    return describe_blob(BlobKind.RECORD, 0, encode_message(roster))


class RecordBuilder:
    """Each ``state`` is that of the ended round before the one whose record is built."""

    def __init__(
        self, runtime: NodeRuntime, ledger: Ledger, view: RoundView, records: Records, checker: HistoryChecker
    ) -> None:
        self._runtime, self._ledger, self._view, self._records, self._checker = runtime, ledger, view, records, checker
        self._converter = BaseConverter(runtime)
        self.inputs = InputReader(runtime, ledger, records, checker)

    async def build_roster(self, state: RoundState, settings: PoolSettings, members: Sequence[Member]) -> Roster:
        rules = get_round_format((await self._records.get_config(settings.config)).version).records
        sites = select_roster_sites(members, await self._records.get_standings(state), state.round_number + 1)
        public_keys = {site.name: site.public_key for site in sites if site.public_key is not None}
        data_key = self._runtime.keys.data_key
        return rules.build_roster(public_keys, data_key, build_affiliations(sites, data_key))

    async def build_record(self, state: RoundState, inputs: OpeningInputs, roster: Roster, secret: str) -> RoundRecord:
        settings = inputs.settings
        config, report = await self._records.get_config(settings.config), await self._records.get_latest_report(state)
        rules, combining = get_round_format(config.version).records, get_round_format(config.version).combining
        history = report.get_next_history() if report else GateHistory()
        if settings.revert_to is not None:
            base = best = await self._records.get_revision(state, settings.revert_to)
            if report is not None:
                was_revert = bool(report.record.is_revert) if rules.records_reverts else state.is_revert
                history = report.get_revert_history(base.number, was_revert)
        else:
            best = await self._records.get_revision(state, report.best_revision if report else 0)
            base = best if history.reverts_to_best else state.head
        if self._runtime.keys.trust_root.region_threshold > 1:
            await self._checker.check_revisions([state.head, base, best])
        record = RoundRecord(
            pool=self._runtime.identity.pool_id,
            round_number=state.round_number + 1,
            parent_revision=state.head.number,
            parent_hash=hash_message(state.head),
            base_revision=base.number,
            base_weights=base.weights,
            best_revision=best.number,
            best_weights=best.weights,
            config=settings.config,
            roster=describe_roster(roster),
            quorum=config.rounds.compute_quorum(roster.organization_count),
            deadline_ms=compute_round_budget(config).deadline_ms,
            secret_hash=hash_round_secret(secret),
            challenge_key=derive_challenge_key(config.version, secret),
            version=config.version,
            node_urls=self._runtime.identity.node_urls,
            history=replace(history, shares=combining.select_roster_shares(select_shares(config, history), roster)),
            anchor_hash=hash_message(inputs.anchor) if inputs.anchor else UNSET,
            changes=describe_blob(BlobKind.RECORD, 0, inputs.proof) if inputs.proof else UNSET,
            previous_report_hash=state.result.report.digest if inputs.anchor and state.result else UNSET,
            region_keys=(config.version >= FIRST_LATE_AUDIT_VERSION and self._runtime.keys.region_keys) or UNSET,
        )
        record = await self._converter.convert_record(rules.redact_record(record), config, base, best)
        is_revert = settings.revert_to is not None
        best = base if record.best_revision == base.number else best  # A conversion replaces it.
        record = rules.record_revert(record, state.head, best, build_pre_revert_state(report) if is_revert else UNSET)
        if is_revert:
            return record
        published = report.revision if report else None
        return replace(record, previous_update=combining.select_previous_update(published, record))

    async def handle_proposal(self, request: web.Request) -> web.Response:
        """Sign the proposed record if this node builds the same one from the secret."""
        proposal = decode_message(await request.read(), Proposal)
        proposed, number = proposal.record, proposal.record.round_number
        state, settings = await asyncio.gather(self._view.refresh(), self._ledger.get_settings())
        await self._ledger.log.require_serving()
        is_paused = settings.last_round is not None and number > settings.last_round
        if (state.phase, state.round_number + 1) != ("ended", number) or is_paused:
            raise UnavailableError(f"round {number} cannot open: round {state.round_number} is {state.phase} or last")
        inputs = await self.inputs.read_inputs(state, settings, proposal.position)
        roster = await self.build_roster(state, settings, inputs.members)
        record = await self.build_record(state, inputs, roster, proposal.secret)
        if names := [name for name in record.__struct_fields__ if getattr(record, name) != getattr(proposed, name)]:
            raise IntegrityError(f"this node's record of round {number} differs in {', '.join(names)}")
        return build_reply(self._runtime.keys.signer.sign_message(record))
