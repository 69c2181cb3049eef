"""Orders of events that the seeds draw rarely or never."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

import pytest
from msgspec.structs import replace

from coframe.admin.reconciliation import declare_discontinuity, fetch_recovery_status
from coframe.cli.pool.settings import swap_settings
from coframe.client.transport import PoolClient
from coframe.client.witness import Witness
from coframe.node.recovery import silence
from coframe.node.recovery.lost_payloads import LOST_PAYLOAD_ABORT
from coframe.node.recovery.replies import ReplyRecorder
from coframe.node.recovery.status import describe_recovery
from coframe.node.rounds.evaluator import Evaluator
from coframe.node.rounds.publisher import Publisher
from coframe.node.state.ledger import INLINE_ANSWER_PREFIX, SLOT_PREFIX, Ledger, Slot
from coframe.protocol.administration import JOIN_PATH
from coframe.protocol.api import JoinRequest
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import FORMAT_VERSION, decode_message, hash_bytes, hash_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.members import Member, Role
from coframe.protocol.pool_config import PoolConfig, RoundPolicy
from coframe.protocol.rounds import ZERO_DIGEST, Commitment, RoundReport
from coframe.storage.blobs.fetching import LostPiecesError
from tests.deterministic.blobs import SimulatedBlobStore
from tests.deterministic.evaluation import ALIGNED_TAG, WEIGHT_COUNT
from tests.deterministic.injection import replace_attributes
from tests.deterministic.loop import Process
from tests.deterministic.metadata import SimulatedMetadataStore
from tests.deterministic.nodes import get_key, get_signer
from tests.deterministic.recovery.disks import Snapshot, change_disks, start_nodes, stop_nodes, take_snapshot
from tests.deterministic.recovery.scenario import DiskLoss, Moment, RecoveryScenario
from tests.deterministic.recovery.schedule import SHORT_SILENCE, RecoverySchedule
from tests.deterministic.recovery.sites import RestartableSite
from tests.deterministic.scenario import RECOVERY_PROFILE, Behavior, list_variants
from tests.deterministic.schedule import run_scenario, run_schedule
from tests.deterministic.sites import LONG_POLL_MS, create_client
from tests.deterministic.world import SITE_HOST, World, poll_until
from tests.support.submissions import expect_refusal


class ForkError(Exception):
    pass


class LossError(Exception):
    pass


class SecondDrawError(Exception):
    pass


class BackwardReadError(Exception):
    pass


class StallError(Exception):
    pass


class UnusedBlobError(Exception):
    pass


class Script(RecoverySchedule):
    """Two sites with a quorum of 1, so one site makes an entry final and a recovery needs both."""

    async def run_steps(self, steps: Callable[["Script"], Awaitable[None]]) -> None:
        await self._found_pool()
        await steps(self)

    async def wait_until(self, predicate: Callable[[], object]) -> None:
        await self._require_progress(predicate, "a step of the script did not end")

    async def publish_revisions(self, site_indices: tuple[int, ...] = (0, 1), count: int = 1) -> None:
        for index in site_indices:
            self._sites[index].start()
        number = self._checker.final_revision_number + count
        await self.wait_until(lambda: all(len(self._sites[index].revisions) > number for index in site_indices))

    def restart_nodes(self, loss: DiskLoss = DiskLoss.RESTART, snapshot=None, lost_blob: BlobRef | None = None) -> None:
        stop_nodes(self._pool)
        change_disks(self._pool, loss, tuple(range(len(self._world.nodes))), snapshot)
        for host in self._world.nodes:
            host.disk.pop(lost_blob, None)
        start_nodes(self._pool)

    async def restart_and_require_the_new_epoch(self) -> None:
        await self.publish_revisions()
        epoch = self._checker.state.mode.epoch
        self.restart_nodes()
        await self.wait_until(lambda: self._checker.state.is_serving)
        await asyncio.sleep(0.5)
        assert all(site.log_file.log.head.message.epoch > epoch for site in self._sites)

    async def read_before_the_acknowledgments(self) -> None:
        """No entry follows the last revision, so no site's log says that it is final."""
        await self.publish_revisions()
        snapshot, last_round = take_snapshot(self._pool), self._checker.round_state.round_number + 2
        client = create_client(self._pool, "admin")  # A command first follows the log, which may take several rounds.
        await self._reader.start_task(self._set_last_round(client, last_round))
        await self.wait_until(lambda: all(site.accepted_round_number == last_round for site in self._sites))
        self.restart_nodes(DiskLoss.RESTORE, snapshot)
        await self.wait_until(lambda: self._checker.state.is_serving)
        assert self._checker.state.pending is not None
        status = await self._reader.start_task(fetch_recovery_status(client))
        assert status.state == "awaiting_acknowledgments"
        assert len(await self._reader.start_task(client.list_revisions())) == last_round + 1

    async def restore_between_the_upload_and_the_change(self) -> None:
        async def upload_config(client, settings):
            config = decode_message(self._pool.disks.contents[settings.config], PoolConfig)
            blobs.append(await client.put_config(replace(config, rounds=replace(config.rounds, deadline_ms=2999))))
            if len(blobs) == 1:
                self.restart_nodes(DiskLoss.RESTORE, snapshot)
            return replace(settings, config=blobs[-1])

        await self.publish_revisions()
        snapshot, blobs = take_snapshot(self._pool), []
        await self._start_command(partial(swap_settings, change=upload_config))
        assert (await self._start_command(PoolClient.get_settings)).config == blobs[0]

    async def lose_blob(self, name: str, is_round_open: bool) -> None:
        await self._start_command(self._change_deadline)
        await self.publish_revisions(count=3)
        if not is_round_open:
            await self._start_command(partial(self._set_last_round, last_round=0))
            await self.wait_until(lambda: self._checker.round_state.phase == "ended")
            await asyncio.sleep(1)
        await self.wait_until(lambda: (self._checker.round_state.phase == "open") == is_round_open)
        state = self._checker.round_state
        blobs = {
            "report": state.result.report,
            "roster": state.record.roster,
            "config": state.record.config,
            "weights": state.head.weights,
            "update": state.head.update,
        }
        self.restart_nodes(lost_blob=blobs[name])
        client = create_client(self._pool, "site0")
        outcome = await self._reader.start_task(client.get_outcome(state.result.round_number, LONG_POLL_MS))
        assert (outcome.result.message == state.result) == (name != "report")
        await self._start_command(partial(self._set_last_round, last_round=None))
        await self._run_final_round()

    async def lose_payload_of_a_closed_round(self, monkeypatch, is_accepted: bool) -> None:
        """The disks keep too few pieces of one payload."""

        async def hold_call(*_) -> None:
            is_held.set()
            await asyncio.Future()

        async def get_unless_lost(store, blob, **options):
            if blob == slot.commitment.message.payload:
                raise LostPiecesError("3 of 3 nodes answered, with 1 pieces")
            return await get_blob(store, blob, **options)

        await self.publish_revisions()
        is_held, get_blob = asyncio.Event(), SimulatedBlobStore.get
        with monkeypatch.context() as patch:
            patch.setattr(*((Publisher, "end_round") if is_accepted else (Evaluator, "_evaluate_slot")), hold_call)
            await self.wait_until(lambda: self._checker.round_state.phase == "closed" and is_held.is_set())
            round_number, ledger = (
                self._checker.round_state.round_number,
                Ledger(SimulatedMetadataStore(self._pool.etcd, 0)),
            )
            slot, *_ = await self._reader.start_task(ledger.list_slots(round_number))
            assert slot.is_answered and slot.is_accepted == is_accepted
        monkeypatch.setattr(SimulatedBlobStore, "get", get_unless_lost)
        self.restart_nodes()
        await self.wait_until(lambda: self._checker.round_state.ended_round_number >= round_number)
        assert self._checker.round_state.result.skip == (LOST_PAYLOAD_ABORT if is_accepted else None)
        monkeypatch.setattr(SimulatedBlobStore, "get", get_blob)
        await self._run_final_round()

    async def _pause_rounds(self) -> None:
        await self._start_command(partial(self._set_last_round, last_round=0))
        await self.wait_until(lambda: self._checker.round_state.phase == "ended" and not self._checker.state.pending)

    async def _read_report(self, round_number: int) -> RoundReport:
        await self.wait_until(lambda: self._checker.round_state.ended_round_number >= round_number)
        result = await self._reader.start_task(self._create_ledger().get_result(round_number))
        return decode_message(self._pool.disks.contents[result.report], RoundReport)

    def _create_ledger(self) -> Ledger:
        return Ledger(SimulatedMetadataStore(self._pool.etcd, 0))

    def _list_slots(self) -> list[Slot]:
        records = self._pool.etcd.records
        keys = [key for key in records if key.startswith(SLOT_PREFIX) and not key.startswith(INLINE_ANSWER_PREFIX)]
        return [decode_message(records[key], Slot) for key in sorted(keys)]

    async def roll_back_an_opening_with_changes(self, has_log_snapshot: bool) -> None:
        await self.publish_revisions()
        await self._pause_rounds()
        snapshot, round_number = take_snapshot(self._pool), self._checker.round_state.round_number + 1
        for command in (self._enroll, self._enroll, self._merge_organizations):
            await self._start_command(command)
        self._sites[3].stop()  # The round stays open until its deadline.
        await self._start_command(partial(self._set_last_round, last_round=None))
        await self.wait_until(lambda: any(slot.is_accepted for slot in self._list_slots()))
        await self._start_command(self._enroll)
        if has_log_snapshot:
            log = Ledger(SimulatedMetadataStore(self._pool.etcd, 0), self._pool.node_keys[0]).log
            while self._checker.state.tail.snapshot_index == 1:
                await self._reader.start_task(log.append_snapshot(self._checker.state))
        await self.wait_until(lambda: self._checker.state.final_index == self._checker.state.tail.index)
        assert (self._checker.round_state.round_number, self._checker.round_state.phase) == (round_number, "open")
        self.restart_nodes(DiskLoss.ROLLBACK, snapshot)
        self._sites[3].start()
        await self.wait_until(lambda: self._checker.state.is_serving)
        assert (await self._read_report(round_number)).skip is None

    async def enroll_a_site_during_an_opening(self, monkeypatch) -> None:
        async def open_after_an_enrollment(ledger, previous, opened, *arguments) -> bool:
            monkeypatch.setattr(Ledger, "open_round", open_round)
            await self._start_command(self._enroll)
            is_opened = await open_round(ledger, previous, opened, *arguments)
            attempts.append((opened.record.roster, is_opened))
            return is_opened

        await self.publish_revisions()
        await self._pause_rounds()
        await self._start_command(self._enroll)  # The failed attempt then has a roster that no round has.
        open_round, attempts = Ledger.open_round, []
        monkeypatch.setattr(Ledger, "open_round", open_after_an_enrollment)
        await self._start_command(partial(self._set_last_round, last_round=None))
        await self.publish_revisions(count=3)
        [(roster, is_opened)] = attempts
        assert not is_opened and roster != self._checker.round_state.record.roster
        if any(roster in host.disk for host in self._world.nodes):
            raise UnusedBlobError(roster)

    async def roll_back_into_an_audit(self) -> None:
        def list_pending_names() -> list[str]:
            return [slot.participant for slot in self._list_slots() if slot.is_pending and not slot.is_answered]

        def save_snapshot(_) -> None:
            if not snapshots and (names := list_pending_names()):
                snapshots.append((take_snapshot(self._pool), names[0], self._checker.round_state.round_number))

        await self.publish_revisions()
        snapshots = []
        self._world.observers.append(save_snapshot)
        self._sites[1].stop()  # The round stays open until its deadline.
        await self.wait_until(lambda: snapshots and any(slot.is_accepted for slot in self._list_slots()))
        [(snapshot, name, round_number)] = snapshots
        self._sites[0].stop()
        self.restart_nodes(DiskLoss.ROLLBACK, snapshot)
        self._reader.start_task(self._run_witnesses())
        report = await self._read_report(round_number)
        assert ([item.participant for item in report.submissions], report.standings) == ([name], {})

    async def _run_witnesses(self) -> None:
        for site in self._sites:
            Witness(create_client(self._pool, site.name), site.log_file).start()

    async def lose_saved_payloads(self, monkeypatch, phase: str) -> None:
        async def hold_call(*_) -> None:
            await asyncio.Future()

        await self.publish_revisions()
        await self._pause_rounds()
        with monkeypatch.context() as patch:
            patch.setattr(Publisher, "end_round", hold_call)
            if phase == "open":
                self._sites[1].stop()
            await self._start_command(partial(self._set_last_round, last_round=None))
            await self.wait_until(lambda: self._checker.round_state.phase == phase and self._list_slots())
            await self.wait_until(lambda: all(slot.is_accepted for slot in self._list_slots()))
        slot, round_number = self._list_slots()[0], self._checker.round_state.round_number
        self.restart_nodes(lost_blob=slot.commitment.message.payload)
        self._sites[1].start()
        report = await self._read_report(round_number)
        assert report.skip is None and report.submissions[0].is_accepted
        assert any(report.submissions[0].payload in host.disk for host in self._world.nodes)

    async def _change_deadline(self, client: PoolClient) -> None:
        settings = await client.get_settings()
        config = decode_message(self._pool.disks.contents[settings.config], PoolConfig)
        config = replace(config, rounds=replace(config.rounds, deadline_ms=2999))
        await client.put_settings(replace(settings, config=await client.put_config(config)))

    async def _set_last_round(self, client: PoolClient, last_round: int | None) -> None:
        await client.put_settings(replace(await client.get_settings(), last_round=last_round))

    async def start_without_blob_volumes(self) -> None:
        await self.publish_revisions(count=3)
        disks, head_number = [host.disk for host in self._world.nodes], self._checker.round_state.head.number
        stop_nodes(self._pool)
        for host in self._world.nodes:
            host.disk = {blob: data for blob, data in host.disk.items() if blob.round_number == 0}
        start_nodes(self._pool)
        await asyncio.sleep(10)
        for host, disk in zip(self._world.nodes, disks, strict=True):
            host.disk = disk
        self.restart_nodes()
        await self._run_final_round()
        results = await self._start_command(PoolClient.list_results)
        assert all(signed.message.skip is None for signed in results[:head_number])

    async def read_the_secret_of_a_skipped_round(self) -> None:
        await self.publish_revisions()
        for site in self._sites:
            site.stop()
        await self.wait_until(lambda: self._checker.round_state.result.skip is not None)
        number, client = self._checker.round_state.result.round_number, create_client(self._pool, "site0")
        with expect_refusal(Reason.SECRET_WITHHELD):  # A rollback could reopen the round.
            await self._reader.start_task(client.get_report_extract(number))
        self._sites[1].start()
        assert (await self._reader.start_task(client.get_report_extract(number))).record.round_number == number
        self._sites[1].stop()
        await self._start_command(partial(self._set_last_round, last_round=0))  # An entry that is not final.
        assert (await self._reader.start_task(client.get_report_extract(number))).record.round_number == number

    async def roll_back_before_the_first_appointment(self) -> None:
        await self._start_command(PoolClient.get_member)
        snapshot = take_snapshot(self._pool)
        await self.publish_revisions((0,))
        self._sites[0].stop()
        self.restart_nodes(DiskLoss.ROLLBACK, snapshot)
        await self._require_wait_for("site0", present_indices=(1,))

    async def _require_wait_for(self, name: str, present_indices: tuple[int, ...]) -> None:
        for index in present_indices:
            self._sites[index].start()
        self._start_command(self._wait_for_service)
        await asyncio.sleep(10)
        status = await self._start_command(fetch_recovery_status)
        assert (status.state, status.pending_sites) == ("recovering", (name,))
        await self._run_final_round()

    async def roll_back_before_the_replacement_of_all_sites(self) -> None:
        await self.publish_revisions()
        await self._start_command(self._revoke_all)
        await asyncio.sleep(5)
        snapshot = take_snapshot(self._pool)
        await self._start_command(self._enroll)
        await self.publish_revisions((2,))
        self._sites[2].stop()
        self.restart_nodes(DiskLoss.ROLLBACK, snapshot)
        await self._require_wait_for("site2", present_indices=(0, 1))

    async def restore_before_an_appointment_that_no_witness_stored(self) -> None:
        """The restart gives the revoked sites a promise of the appointment's era. The restore loses its only entry."""
        await self.publish_revisions()
        await self._start_command(self._revoke_all)
        await asyncio.sleep(5)
        snapshot = take_snapshot(self._pool)
        await self._start_command(self._enroll)
        await self._wait_for_moment(Moment("witnesses_appointed", 0, 0))
        self._sites[2].stop()
        self.restart_nodes()
        await self.wait_until(lambda: self._sites[0].log_file.log.promise.message.epoch.era == 2)
        assert all(site.log_file.log.head.message.epoch.era == 1 for site in self._sites)
        lost_disks = take_snapshot(self._pool)
        self.restart_nodes(DiskLoss.RESTORE, snapshot)
        await self._require_wait_for("site2", present_indices=(0, 1))
        assert not self._checker.discontinuities
        self.restart_nodes(DiskLoss.ROLLBACK, lost_disks)  # Their appointment must not outrank the final entries.
        await self._run_final_round()

    async def roll_back_an_administrator_before_a_discontinuity(self) -> None:
        """The abandoned sites' promises are the only evidence of the discontinuity."""
        await self.publish_revisions()
        snapshot, earlier_log = take_snapshot(self._pool), self._administrator_log.log
        for site in self._sites:
            site.stop()
        for command in (self._enroll, self._revoke_first_sites, self._sign_discontinuity):
            await self._start_command(command)
        await self.publish_revisions((2,))
        self._sites[2].stop()
        self.restart_nodes()
        self._sites[0].start()
        await self.wait_until(lambda: self._sites[0].log_file.log.promise.message.epoch.era == 3)
        self.restart_nodes(DiskLoss.ROLLBACK, snapshot)
        self._administrator_log.log = earlier_log
        self._sites[1].start()
        self._start_command(self._wait_for_service)
        await asyncio.sleep(10)
        status = await self._start_command(fetch_recovery_status)
        assert "Start the nodes from their newest disks" in describe_recovery(status)
        await self._run_final_round()

    async def return_to_each_of_two_unstored_appointments(self) -> None:
        """The second appointment follows more restarts than the first one and its own recovery do."""

        async def appoint_sites() -> Snapshot:
            for site in self._sites:
                site.start()
            await self._wait_for_moment(Moment("witnesses_appointed", 0, 0))
            for site in self._sites:
                site.stop()
            assert all(site.log_file.log.head.message.epoch.era == 0 for site in self._sites)
            return take_snapshot(self._pool)

        self._start_command(self._wait_for_service)
        await asyncio.sleep(1)
        snapshot, first_disks = take_snapshot(self._pool), await appoint_sites()
        self.restart_nodes(DiskLoss.ROLLBACK, snapshot)
        for _ in range(2):
            self.restart_nodes()
        self._start_command(self._wait_for_service)
        second_disks = await appoint_sites()
        for disks in (first_disks, second_disks):
            self.restart_nodes(DiskLoss.ROLLBACK, disks)
            self._start_command(self._wait_for_service)
            await self.publish_revisions()

    async def roll_back_before_a_reissue(self) -> None:
        """The new holder alone must make nothing final, since the previous one and site0 resume the snapshot."""
        await self.publish_revisions()
        snapshot = take_snapshot(self._pool)
        for site in self._sites:
            site.stop()
        await asyncio.sleep(1)
        await self._start_command(partial(self._enroll, name="site1"))
        await asyncio.sleep(15)
        self._sites[2].stop()
        self.restart_nodes(DiskLoss.ROLLBACK, snapshot)
        await self.publish_revisions(count=2)

    async def restart_between_the_reissues_and_the_joins(self) -> None:
        await self.publish_revisions()
        for site in self._sites:
            site.stop()
        await self._start_command(partial(PoolClient.put_members, members=[Member("site1", invitation_hash="1" * 64)]))
        self.restart_nodes()
        for site in self._sites:
            site.start()
        await self.publish_revisions((0,))

    async def restart_before_an_invited_site_has_joined(self) -> None:
        member = Member("invited", invitation_hash=hash_bytes(bytes(32)))
        await self._start_command(partial(PoolClient.put_members, members=[member]))
        self.restart_nodes()
        for site in self._sites:
            site.start()
        self._start_command(self._wait_for_service)
        await asyncio.sleep(5)
        assert (await self._start_command(fetch_recovery_status)).pending_sites == (member.name,)
        joining = self._reader.start_task(create_client(self._pool, member.name).join_pool(bytes(32).hex()))
        await self.wait_until(joining.done)
        assert joining.result().is_active_site

    async def repeat_a_join_after_a_rollback(self, reports_log: bool) -> None:
        """Without ``reports_log``, the request is that of release 0.5.0."""
        member, token = Member("site2", invitation_hash=hash_bytes(bytes(32))), bytes(32).hex()
        await self._start_command(partial(PoolClient.put_members, members=[member]))
        snapshot, client = take_snapshot(self._pool), create_client(self._pool, member.name)
        await self._reader.start_task(client.join_pool(token))
        self._sites.append(site := RestartableSite(self._pool, self._checker, member.name))
        await self.publish_revisions((2,))
        site.stop()
        self.restart_nodes(DiskLoss.ROLLBACK, snapshot)
        self._reader.start_task(
            client.join_pool(token, log=site.log_file.log)
            if reports_log
            else client.request("POST", JOIN_PATH, Member, JoinRequest(token))
        )
        await self._require_wait_for(member.name, present_indices=(0, 1))

    async def rejoin_with_the_previous_log_after_a_restart(self) -> None:
        await self.publish_revisions()
        await self._start_command(self._revoke_all)
        await asyncio.sleep(5)
        member = Member("site0", invitation_hash=hash_bytes(bytes(32)))
        await self._start_command(partial(PoolClient.put_members, members=[member]))
        self.restart_nodes()
        self._start_command(self._wait_for_service)
        client = create_client(self._pool, member.name, "reissued")
        joining = self._reader.start_task(client.join_pool(bytes(32).hex(), log=self._sites[0].log_file.log))
        await self.wait_until(joining.done)
        assert joining.result().is_active_site

    async def roll_back_before_an_enrollment_that_no_command_stored(self) -> None:
        await self._start_command(PoolClient.get_member)
        snapshot, client = take_snapshot(self._pool), create_client(self._pool, "admin")
        (await self._reader.start_task(self._enroll(client))).start()
        await asyncio.sleep(20)
        status = await self._reader.start_task(fetch_recovery_status(client))
        self._sites[2].stop()
        self.restart_nodes(DiskLoss.ROLLBACK, snapshot)
        self._start_command(self._wait_for_service)
        await self.publish_revisions()
        assert "stored the sites' enrollment" in describe_recovery(status)

    async def roll_back_before_an_unstored_administrator(self) -> None:
        async def enroll_site() -> None:
            async with Witness(client := create_client(self._pool, second.name)):
                (await self._enroll(client)).start()
                await asyncio.sleep(20)

        await self._start_command(PoolClient.get_member)
        snapshot = take_snapshot(self._pool)
        second = Member("second", Role.ADMINISTRATOR, get_key("second").public_key)
        await self._reader.start_task(create_client(self._pool, "admin").put_members([second]))
        await self._reader.start_task(enroll_site())
        self._sites[2].stop()
        self.restart_nodes(DiskLoss.ROLLBACK, snapshot)
        self._start_command(self._wait_for_service)
        await self.publish_revisions()

    async def roll_back_twice_before_an_unstored_enrollment(self, loss: DiskLoss) -> None:
        """The first administrator promises in both recoveries, and stores nothing in between.

        A rollback learns the enrollments from a second administrator's log, and a restore the site's from its backup.
        """
        await self._start_command(PoolClient.get_member)
        snapshot, client = take_snapshot(self._pool), create_client(self._pool, "admin")
        if loss is DiskLoss.ROLLBACK:
            second = Member("second", Role.ADMINISTRATOR, get_key("second").public_key)
            await self._reader.start_task(client.put_members([second]))
            client = create_client(self._pool, second.name)
        await self._reader.start_task(self._enroll(client))
        if loss is DiskLoss.ROLLBACK:
            witness = Witness(client)
            await self._reader.start_task(witness.synchronize_log())
        self.restart_nodes(loss, snapshot if loss is DiskLoss.ROLLBACK else take_snapshot(self._pool))
        if loss is DiskLoss.ROLLBACK:
            await self._reader.start_task(witness.__aenter__())
        await self._start_command(fetch_recovery_status)
        witnesses = [Witness(create_client(self._pool, site.name), site.log_file) for site in self._sites[:2]]
        for item in witnesses:  # They keep the log from before the enrollments.
            await self._reader.start_task(item.synchronize_log())
        self._sites[2].start()
        await asyncio.sleep(20)
        assert self._checker.state.is_serving
        self._sites[2].stop()
        if loss is DiskLoss.ROLLBACK:
            witness.stop()
        self.restart_nodes(DiskLoss.ROLLBACK, snapshot)
        self._start_command(self._wait_for_service)
        await self.publish_revisions()

    async def replace_sites_by_stopped_ones(self) -> None:
        """Until the successors run, no round could reach its quorum, so the retired witnesses delay nothing."""
        await self.publish_revisions()
        await self._pause_rounds()
        for site in self._sites:
            site.stop()
        (successor := await self._start_command(self._enroll)).stop()
        for command in (self._revoke_first_sites, partial(self._set_last_round, last_round=None)):
            await self._start_command(command)
        await asyncio.sleep(10)
        assert (await self._start_command(fetch_recovery_status)).state == "serving"
        successor.start()
        await asyncio.sleep(2)
        status = await self._start_command(fetch_recovery_status)
        assert (status.state, status.retired_sites) == ("awaiting_acknowledgments", ("site0", "site1"))
        await self._start_command(self._sign_discontinuity)
        await self.publish_revisions((2,))

    async def store_an_enrollment_later(self, rolls_back_administrator: bool = False) -> None:
        await self._start_command(PoolClient.get_member)
        snapshot, earlier_log = take_snapshot(self._pool), self._administrator_log.log
        (await self._reader.start_task(self._enroll(create_client(self._pool, "admin")))).start()
        await asyncio.sleep(10)
        await self._start_command(PoolClient.get_member)
        await self.publish_revisions((2,))
        self._sites[2].stop()
        self.restart_nodes(DiskLoss.ROLLBACK, snapshot)
        if rolls_back_administrator:
            self._administrator_log.log = earlier_log
        await self._require_wait_for("site2", present_indices=(0, 1))

    async def replace_departed_sites(self, has_root_key: bool) -> None:
        await self.publish_revisions()
        await self._pause_rounds()
        for site in self._sites:
            site.stop()
        for command in (self._revoke_all, self._enroll, partial(self._set_last_round, last_round=None)):
            await self._start_command(command)
        state = self._checker.round_state
        await asyncio.sleep(10)
        assert self._checker.round_state == state
        status = await self._start_command(fetch_recovery_status)
        assert (status.state, status.retired_sites) == ("awaiting_acknowledgments", ("site0", "site1"))
        if has_root_key:
            await self._start_command(self._sign_discontinuity)
            assert self._checker.discontinuities[0].revision == state.head.number
        else:
            self._sites[0].start()
        await self.publish_revisions((2,))

    async def roll_back_before_a_discontinuity(self, has_newer_disks: bool = False, is_serving: bool = False) -> None:
        """With ``has_newer_disks``, the discontinuity is made on disks whose contact has long expired."""
        await self.publish_revisions()
        backup = take_snapshot(self._pool)
        await asyncio.sleep(15 * has_newer_disks)
        snapshot = take_snapshot(self._pool)
        for site in self._sites:
            site.stop()
        if is_serving:
            while not self._checker.discontinuities:
                await self._start_command(partial(self._sign_discontinuity, has_no_other_disks=False))
                await asyncio.sleep(1)
        else:
            self.restart_nodes(DiskLoss.RESTORE if has_newer_disks else DiskLoss.RESTART, backup)
            await self._start_command(partial(self._force_discontinuity, has_no_other_disks=False))
        await self._start_command(self._enroll)
        await self._start_command(self._revoke_first_sites)
        await self.publish_revisions((2,))
        self._sites[2].stop()
        self.restart_nodes(DiskLoss.ROLLBACK, snapshot)
        await self._require_wait_for_administrator(self._sites[:2])
        await self._run_final_round()

    async def roll_back_before_a_discontinuity_that_no_command_stored(self) -> None:
        await self.publish_revisions()
        snapshot, client = take_snapshot(self._pool), create_client(self._pool, "admin")
        for site in self._sites:
            site.stop()
        (await self._start_command(self._enroll)).stop()  # Otherwise the discontinuity makes its revision final.
        while not self._checker.discontinuities:
            await self._reader.start_task(self._sign_discontinuity(client, has_no_other_disks=False))
            await asyncio.sleep(1)
        await self._reader.start_task(self._revoke_first_sites(client))
        self._sites[2].start()
        await asyncio.sleep(20)
        status = await self._reader.start_task(fetch_recovery_status(client))
        self._sites[2].stop()
        self.restart_nodes(DiskLoss.ROLLBACK, snapshot)
        self._start_command(self._wait_for_service)
        await self.publish_revisions()
        assert "until an administrator has stored" in describe_recovery(status)

    async def roll_back_before_a_discontinuity_that_names_a_pending_head(self, is_stored: bool) -> None:
        await self.publish_revisions()
        snapshot, client = take_snapshot(self._pool), create_client(self._pool, "admin")
        for site in self._sites:
            site.stop()
        (site := await self._reader.start_task(self._enroll(client))).start()
        await self.wait_until(lambda: self._checker.state.pending)
        site.stop()
        while not self._checker.discontinuities:
            await self._reader.start_task(self._sign_discontinuity(client, has_no_other_disks=False))
            await asyncio.sleep(1)
        if is_stored:
            await self._start_command(PoolClient.get_member)
        assert (self._checker.final_revision_number == self._checker.discontinuities[0].revision) == is_stored
        self.restart_nodes(DiskLoss.ROLLBACK, snapshot)
        self._start_command(self._wait_for_service)
        for site in self._sites:  # The first two sites get 5 s to resume the pool without the third.
            site.start()
            await asyncio.sleep(5)
        await self.wait_until(lambda: self._checker.state.is_serving)

    async def read_the_round_of_a_restored_backup(self) -> None:
        """The restore has not compared the log of the second administrator, who may have made a discontinuity."""
        second = Member("second", Role.ADMINISTRATOR, get_key("second").public_key)
        await self._start_command(partial(PoolClient.put_members, members=[second]))
        await self.publish_revisions(count=2)
        self.restart_nodes(DiskLoss.RESTORE, take_snapshot(self._pool))
        for site in self._sites:
            site.stop()
        await asyncio.sleep(2)
        reading = self._reader.start_task(create_client(self._pool, "site0").get_round())
        assert not await poll_until(reading.done, 5)

    async def restore_a_backup_from_before_an_administrator(self) -> None:
        await self.publish_revisions()
        backup, second = take_snapshot(self._pool), Member("second", Role.ADMINISTRATOR, get_key("second").public_key)
        await self._start_command(partial(PoolClient.put_members, members=[second]))
        await self.publish_revisions()
        self.restart_nodes(DiskLoss.RESTORE, backup)
        await asyncio.sleep(10)
        status = await self._start_command(fetch_recovery_status)
        assert (status.state, status.pending_sites) == ("recovering", (second.name,))
        await self._reader.start_task(Witness(create_client(self._pool, second.name)).synchronize_log())
        await self._run_final_round()

    async def _revoke_first_sites(self, client: PoolClient) -> None:
        await client.request("POST", "/v1/admin/revocations", object, ["site0", "site1"])

    async def _require_wait_for_administrator(self, sites: list[RestartableSite]) -> None:
        for site in sites:
            site.start()
        await asyncio.sleep(5)
        status = await self._reader.start_task(fetch_recovery_status(create_client(self._pool, "admin")))
        assert (status.state, status.needs_administrator, status.pending_sites) == ("recovering", True, ())
        assert "may predate a discontinuity" in describe_recovery(status)

    async def restart_after_an_outage(self, outage_s: float) -> None:
        """The pool has been paused for longer than the lifetime of its contact, so only the polls renew that."""
        await self.publish_revisions()
        await self._pause_rounds()
        await asyncio.sleep(1.1 * silence.CONTACT_LIFETIME_MS / 1000)
        with expect_refusal(Reason.CONFLICT):
            await self._reader.start_task(
                declare_discontinuity(create_client(self._pool, "admin"), get_signer("root"), has_no_other_disks=False)
            )
        stop_nodes(self._pool)
        await asyncio.sleep(outage_s)
        start_nodes(self._pool)
        if 1000 * outage_s > silence.CONTACT_LIFETIME_MS:
            await self._require_wait_for_administrator(self._sites)
            await self._start_command(PoolClient.get_member)
        await self.wait_until(lambda: self._checker.state.is_serving)

    async def roll_back_a_site_with_the_nodes(self) -> None:
        await self.publish_revisions()
        snapshot, site = take_snapshot(self._pool), self._sites[0]
        log, revision_count = site.log_file.log, len(site.revisions)
        self._sites[1].stop()
        await self.publish_revisions((0,))
        site.stop()
        site.log_file.log, site.revisions, site.record, site.pending = log, site.revisions[:revision_count], None, None
        self.restart_nodes(DiskLoss.ROLLBACK, snapshot)
        await self.publish_revisions()

    async def roll_back_one_of_the_writers_with_the_nodes(self, quorum: int, last_indices: tuple[int, ...]) -> None:
        await self.publish_revisions(tuple(range(len(self._sites))))
        snapshot, site = take_snapshot(self._pool), self._sites[0]
        log, revision_count = site.log_file.log, len(site.revisions)
        for other in self._sites[quorum:]:
            other.stop()
        await self.publish_revisions(tuple(range(quorum)))
        for other in self._sites:
            other.stop()
        site.log_file.log, site.revisions, site.record, site.pending = log, site.revisions[:revision_count], None, None
        self.restart_nodes(DiskLoss.ROLLBACK, snapshot)
        for other in (site, *self._sites[quorum:]):
            other.start()
        await asyncio.sleep(5)
        await self.publish_revisions(last_indices)

    async def resume_from_a_memory_snapshot(self) -> None:
        await self.publish_revisions()
        snapshot = take_snapshot(self._pool)
        await self.publish_revisions(count=2)
        for site in self._sites:
            site.stop()
        stop_nodes(self._pool)
        change_disks(self._pool, DiskLoss.ROLLBACK, (0,), snapshot)
        start_nodes(self._pool, is_from_memory=True)
        reading = self._reader.start_task(create_client(self._pool, "admin").get_head())
        if await poll_until(reading.done, 1) and reading.result().message.number < self._checker.final_revision_number:
            raise BackwardReadError

    async def resume_with_corrected_clocks(self, clock_delays_s: tuple[float | None, ...]) -> None:
        """The workers keep their memory. Each clock jumps after its delay, and with None the node was not suspended."""
        await self.publish_revisions()
        await self._pause_rounds()
        self._sites[1].stop()  # It may hold later revisions of the run that went on after the snapshot.
        for delay_s, host in zip(clock_delays_s, self._world.nodes, strict=True):
            if delay_s is not None:
                if delay_s:
                    await asyncio.sleep(delay_s)
                host.clock_offset_s += 600
        client, epoch = create_client(self._pool, "admin"), self._checker.state.mode.epoch
        client.connection.select_node(max(index for index, item in enumerate(clock_delays_s) if item is not None))
        reading = self._reader.start_task(client.get_head())
        is_majority = len(clock_delays_s) - clock_delays_s.count(None) >= self._world.majority
        assert await poll_until(reading.done, 10) != is_majority
        assert self._checker.state.mode.epoch.number == epoch.number + is_majority
        self._sites[1].start()
        await self.wait_until(reading.done)

    async def restart_beside_an_absent_site(self) -> None:
        await self.publish_revisions()
        self._sites[1].stop()
        self.restart_nodes()
        if not await poll_until(lambda: self._checker.state.is_serving, 30):
            raise StallError

    async def abandon_a_key_rotation(self) -> None:
        await self.publish_revisions((0, 1, 2))
        snapshot, site = take_snapshot(self._pool), self._sites[2]
        for other in self._sites:
            other.stop()
        await self._reader.start_task(site.rotate_key("rotated"))
        self.restart_nodes(DiskLoss.ROLLBACK, snapshot)
        await self.publish_revisions()
        site.start()
        number = self._checker.round_state.round_number
        if not await poll_until(lambda: site.accepted_round_number > number, 20):
            raise StallError

    async def commit_twice_across_a_rollback(self) -> None:
        await Process("site0", SITE_HOST).start_task(self._commit_twice())

    async def _commit_twice(self) -> None:
        async def draw_challenge(payload_byte: int) -> str:
            payload = bytes([ALIGNED_TAG] + [payload_byte] * WEIGHT_COUNT)
            fields = record.round_number, hash_message(record), record.parent_revision, "site0"
            commitment = Commitment(*fields, hash_bytes(payload), len(payload), ZERO_DIGEST)
            status = await client.submit_payload(client.credentials.key.sign_message(commitment), payload)
            return status.challenge.seed

        client = create_client(self._pool, "site0")
        await self._run_witnesses()
        record = (await client.get_round(0, LONG_POLL_MS)).record.message
        snapshot, seed = take_snapshot(self._pool), await draw_challenge(1)
        self.restart_nodes(DiskLoss.ROLLBACK, snapshot)
        await self._start_command(self._wait_for_service)
        with suppress(RefusalError):
            if await draw_challenge(2) != seed:
                raise SecondDrawError

    async def answer_twice_across_a_rollback(self) -> None:
        await Process("site0", SITE_HOST).start_task(self._answer_twice())

    async def _answer_twice(self) -> None:
        """The disks have the saved delta and no answer, as after a plain restart just after its receipt."""

        async def draw_second_challenge(answer: bytes) -> str | None:
            challenge = (await client.send_answer(record.round_number, 0, answer)).challenge
            return challenge and challenge.seed

        client, payload = create_client(self._pool, "site0"), bytes([ALIGNED_TAG] + [1] * WEIGHT_COUNT)
        await self._run_witnesses()
        record = (await client.get_round(0, LONG_POLL_MS)).record.message
        fields = record.round_number, hash_message(record), record.parent_revision, "site0"
        commitment = Commitment(*fields, hash_bytes(payload), len(payload), ZERO_DIGEST)
        await client.submit_payload(client.credentials.key.sign_message(commitment), payload)
        snapshot, seed = take_snapshot(self._pool), await draw_second_challenge(b"first")
        self.restart_nodes(DiskLoss.ROLLBACK, snapshot)
        await self._start_command(self._wait_for_service)
        with suppress(RefusalError):
            if await draw_second_challenge(b"second") not in (None, seed):
                raise SecondDrawError


def run_script(
    steps: Callable[[Script], Awaitable[None]], node_count: int = 1, quorum: int = 1, site_count: int = 0
) -> None:
    policy = RoundPolicy(quorum, interval_ms=0, deadline_ms=3000, extension_ms=1000, challenge_timeout_ms=3000)
    scenario = RecoveryScenario(
        RECOVERY_PROFILE, node_count, 1, FORMAT_VERSION, policy, (Behavior.HONEST,) * (site_count or quorum + 1), ()
    )
    run = run_scenario(World(0, node_count), scenario, lambda *items: Script(*items).run_steps(steps))
    if run.violation is not None:
        error_type = {"fork": ForkError, "loss": LossError}.get(run.violation.kind)
        raise error_type(run.violation) if error_type else run.violation


def test_stalled_write_of_a_promise_does_not_hide_the_resumed_pool(monkeypatch):
    record_reply = ReplyRecorder.record_reply

    async def commit_without_reply(recorder, name, reply, final_index):
        await record_reply(recorder, name, reply, final_index)
        if name == "site1" and reply.promising_key is not None:
            await asyncio.sleep(5)

    monkeypatch.setattr(ReplyRecorder, "record_reply", commit_without_reply)
    run_script(Script.restart_and_require_the_new_epoch)


def test_chain_does_not_go_backward_while_the_recovered_head_is_acknowledged(monkeypatch):
    record_reply = ReplyRecorder.record_reply

    async def delay_acknowledgment(recorder, name, reply, final_index):
        await asyncio.sleep(1 if reply.index > final_index else 0)
        await record_reply(recorder, name, reply, final_index)

    monkeypatch.setattr(ReplyRecorder, "record_reply", delay_acknowledgment)
    run_script(Script.read_before_the_acknowledgments)


def test_change_of_the_settings_uploads_a_configuration_again_that_a_restore_has_lost():
    run_script(Script.restore_between_the_upload_and_the_change)


@pytest.mark.parametrize("is_round_open", [True, False])
@pytest.mark.parametrize("name", ["report", "roster", "config", "weights", "update"])
def test_pool_continues_if_no_disk_has_a_blob_that_its_current_metadata_names(name, is_round_open):
    run_script(partial(Script.lose_blob, name=name, is_round_open=is_round_open), node_count=3)


@pytest.mark.parametrize("is_accepted", [False, True])
def test_round_ends_if_the_disks_have_too_few_pieces_of_a_payload(monkeypatch, is_accepted):
    run_script(partial(Script.lose_payload_of_a_closed_round, monkeypatch=monkeypatch, is_accepted=is_accepted), 3)


@pytest.mark.parametrize("phase", ["open", "closed"])
def test_site_uploads_a_saved_delta_again_that_the_disks_have_lost(monkeypatch, phase):
    run_script(partial(Script.lose_saved_payloads, monkeypatch=monkeypatch, phase=phase), node_count=3)


@pytest.mark.parametrize("has_log_snapshot", [False, True])
@pytest.mark.parametrize("node_count", [1, 3])
def test_open_round_continues_on_disks_that_lack_its_roster_and_proof(node_count, has_log_snapshot):
    run_script(partial(Script.roll_back_an_opening_with_changes, has_log_snapshot=has_log_snapshot), node_count)


@pytest.mark.parametrize("node_count", [1, 3])
def test_audit_that_a_rollback_interrupts_is_no_offense(node_count):
    run_script(Script.roll_back_into_an_audit, node_count)


@pytest.mark.xfail(strict=True, raises=UnusedBlobError, reason="joins-block-openings: nothing deletes that roster")
def test_opening_that_fails_at_its_commit_leaves_no_roster(monkeypatch):
    run_script(partial(Script.enroll_a_site_during_an_opening, monkeypatch=monkeypatch))


def test_site_gets_the_secret_of_a_skipped_round_only_once_its_end_is_final():
    run_script(Script.read_the_secret_of_a_skipped_round)


def test_start_without_the_blob_volumes_discards_no_round():
    run_script(Script.start_without_blob_volumes)


def test_previous_daemon_of_a_reissued_site_resumes_no_second_chain():
    run_script(Script.roll_back_before_a_reissue)


def test_previous_daemon_of_a_reissued_site_answers_a_restart():
    run_script(Script.restart_between_the_reissues_and_the_joins)


@pytest.mark.parametrize("has_root_key", [False, True])
def test_no_round_opens_while_only_revoked_sites_could_make_it_final(has_root_key):
    run_script(partial(Script.replace_departed_sites, has_root_key=has_root_key))


def test_join_attempt_answers_for_an_invited_site():
    run_script(Script.restart_before_an_invited_site_has_joined)


@pytest.mark.parametrize("reports_log", [False, True])
def test_repeated_join_of_a_witness_does_not_answer_for_it(reports_log):
    run_script(partial(Script.repeat_a_join_after_a_rollback, reports_log=reports_log))


def test_join_attempt_with_an_earlier_log_answers_for_a_reissued_site():
    run_script(Script.rejoin_with_the_previous_log_after_a_restart)


def test_site_is_awaited_once_a_later_command_has_stored_its_enrollment():
    run_script(Script.store_an_enrollment_later)


@pytest.mark.xfail(strict=True, raises=ForkError, reason="enrollment-missing-from-log: a disk image is the original")
def test_administrator_that_is_rolled_back_with_the_nodes_starts_no_second_chain():
    run_script(partial(Script.store_an_enrollment_later, rolls_back_administrator=True))


def test_administrator_whom_no_earlier_one_has_stored_starts_no_second_chain():
    run_script(Script.roll_back_before_an_unstored_administrator)


@pytest.mark.parametrize("loss", [DiskLoss.ROLLBACK, DiskLoss.RESTORE])
def test_enrollment_that_only_a_recovered_log_has_starts_no_second_chain(loss):
    run_script(partial(Script.roll_back_twice_before_an_unstored_enrollment, loss=loss))


def test_unstored_appointment_outranks_no_final_entry_of_its_era():
    run_script(Script.return_to_each_of_two_unstored_appointments)


def test_status_names_the_retired_witnesses_once_their_successors_run():
    run_script(Script.replace_sites_by_stopped_ones)


def test_enrollment_that_no_administrator_has_stored_starts_no_second_chain():
    run_script(Script.roll_back_before_an_enrollment_that_no_command_stored)


def test_disks_from_before_the_first_sites_ran_start_no_second_chain():
    run_script(Script.roll_back_before_the_first_appointment)


@pytest.mark.parametrize("options", [{}, {"has_newer_disks": True}, {"is_serving": True}], ids=str)
def test_disks_from_before_a_discontinuity_start_no_second_chain(options):
    with replace_attributes(SHORT_SILENCE):
        run_script(partial(Script.roll_back_before_a_discontinuity, **options))


def test_discontinuity_that_no_administrator_has_stored_starts_no_second_chain():
    with replace_attributes(SHORT_SILENCE):
        run_script(Script.roll_back_before_a_discontinuity_that_no_command_stored)


def test_pending_head_that_a_stored_discontinuity_names_outlives_a_rollback():
    with replace_attributes(SHORT_SILENCE):
        run_script(partial(Script.roll_back_before_a_discontinuity_that_names_a_pending_head, is_stored=True))


def test_pending_head_that_an_unstored_discontinuity_names_is_not_final():
    with replace_attributes(SHORT_SILENCE):
        run_script(partial(Script.roll_back_before_a_discontinuity_that_names_a_pending_head, is_stored=False))


def test_restored_pool_serves_no_site_a_round_record_that_a_discontinuity_may_have_abandoned():
    run_script(Script.read_the_round_of_a_restored_backup)


def test_restore_awaits_an_administrator_who_was_enrolled_after_the_backup():
    run_script(Script.restore_a_backup_from_before_an_administrator)


@pytest.mark.parametrize("outage_s", [3000, 3700])
def test_restart_needs_an_administrator_only_after_an_hour(outage_s):
    run_script(partial(Script.restart_after_an_outage, outage_s=outage_s))


def test_site_that_is_rolled_back_with_the_nodes_starts_no_second_chain_at_a_quorum_of_three():
    steps = partial(Script.roll_back_one_of_the_writers_with_the_nodes, quorum=3, last_indices=(0, 1, 3, 4, 5))
    run_script(steps, quorum=3, site_count=6)


@pytest.mark.xfail(strict=True, raises=ForkError, reason="small-pools-have-no-slack: the other holder is not awaited")
def test_site_that_is_rolled_back_with_the_nodes_starts_no_second_chain_at_a_quorum_of_two():
    run_script(partial(Script.roll_back_one_of_the_writers_with_the_nodes, quorum=2, last_indices=(0, 1, 2)), quorum=2)


@pytest.mark.xfail(strict=True, raises=ForkError, reason="small-pools-have-no-slack: it was the only holder")
def test_site_that_is_rolled_back_with_the_nodes_starts_no_second_chain():
    run_script(Script.roll_back_a_site_with_the_nodes)


@pytest.mark.parametrize("delays_s", [(0,), (0, 0, 0), (0, None, 0), (0, 30, None), (None, 0, None)], ids=str)
def test_majority_whose_clocks_show_a_suspension_serves_no_head_before_a_recovery(delays_s):
    run_script(partial(Script.resume_with_corrected_clocks, clock_delays_s=delays_s), len(delays_s))


@pytest.mark.xfail(strict=True, raises=BackwardReadError, reason="memory-snapshots-skip-recovery: no clock shows it")
def test_nodes_from_memory_snapshots_serve_no_old_head():
    run_script(Script.resume_from_a_memory_snapshot)


@pytest.mark.xfail(strict=True, raises=StallError, reason="restart-waits-for-sites: one absent site blocks the pool")
def test_restart_with_current_disks_needs_only_the_quorum_of_a_round():
    run_script(Script.restart_beside_an_absent_site)


def test_site_takes_part_after_a_recovery_has_abandoned_its_key_rotation():
    run_script(Script.abandon_a_key_rotation, quorum=2)


@pytest.mark.xfail(strict=True, raises=SecondDrawError, reason="second-challenge-after-rollback: a lost slot is reused")
@pytest.mark.parametrize("steps", [Script.commit_twice_across_a_rollback, Script.answer_twice_across_a_rollback])
def test_rollback_gives_a_forger_no_second_challenge(steps):
    run_script(steps)


@pytest.mark.slow
def test_pool_needs_no_adoption_after_two_restores_without_a_round_between_them():
    """The first restore lacks the best revision's weights and chooses an earlier one. The second has them again."""
    assert all(run_schedule(seed).violation is None for seed in list_variants(500207020, 40))


@pytest.mark.parametrize("seed", [500900033, 500900055])
def test_site_repeats_a_rotation_whose_key_the_disks_list_as_used(seed):
    assert run_schedule(seed).violation is None


def test_rollback_after_a_discontinuity_ignores_the_best_revision_that_it_has_abandoned():
    assert run_schedule(500901725).violation is None


def test_restore_before_an_unstored_appointment_resumes_once_every_member_has_answered():
    run_script(Script.restore_before_an_appointment_that_no_witness_stored)
    assert run_schedule(500923092).violation is None


def test_promise_from_after_a_discontinuity_keeps_earlier_disks_from_resuming():
    run_script(Script.roll_back_an_administrator_before_a_discontinuity)


@pytest.mark.parametrize("seed", [500200492, 500212461])
def test_chain_does_not_go_backward_after_the_last_site_is_revoked(seed):
    assert run_schedule(seed).violation is None


def test_disks_from_before_the_sites_that_follow_the_last_revoked_one_start_no_second_log():
    assert run_schedule(500212101).violation is None
    run_script(Script.roll_back_before_the_replacement_of_all_sites)
