"""Runs one schedule of recoveries: rounds, outages of all nodes, and then a round that must accept every site."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from itertools import count

from msgspec.structs import replace

from coframe.admin.reconciliation import fetch_recovery_status
from coframe.cli.pool.settings import swap_settings
from coframe.client.transport import PoolClient
from coframe.client.witness import Durability, Witness
from coframe.node.recovery import finality, silence
from coframe.protocol.administration import ADOPTIONS_PATH, ORGANIZATIONS_PATH, Adoption, ChangeProof
from coframe.protocol.api import PoolSettings
from coframe.protocol.encoding import decode_message, hash_message
from coframe.protocol.errors import Reason, RefusalError, UnavailableError
from coframe.protocol.key_changes import KeySetChange
from coframe.protocol.members import Member
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.pool_log import Discontinuity
from coframe.protocol.recovery import DISCONTINUITY_PATH, NO_OTHER_DISKS_PARAMETER
from tests.deterministic.faults import FaultInjector
from tests.deterministic.injection import replace_attributes
from tests.deterministic.loop import PROCESS, Process
from tests.deterministic.nodes import SimulatedPool, get_key, get_signer
from tests.deterministic.recovery.checker import RecoveryChecker
from tests.deterministic.recovery.disks import Snapshot, change_disks, start_nodes, stop_nodes, take_snapshot
from tests.deterministic.recovery.scenario import Absence, DiskLoss, Moment, Outage, RecoveryScenario
from tests.deterministic.recovery.sites import RestartableSite
from tests.deterministic.sites import SimulatedLogFile, create_client
from tests.deterministic.world import SITE_HOST, Event, poll_until

MAX_MOMENT_WAIT_S = 5.0
ABSENCE_S = 5.0
PROGRESS_TIMEOUT_S = 30.0
SHORT_SILENCE = [
    (silence, "CONTACT_LIFETIME_MS", 12_000),
    (silence, "MAX_CLOCK_OFFSET_MS", 1000),
    (silence, "CONTACT_INTERVAL_MS", 1000),
    (silence, "MAX_POLL_AGE_MS", 4000),
]


class RecoverySchedule:
    def __init__(self, pool: SimulatedPool, scenario: RecoveryScenario) -> None:
        self._pool, self._world, self._scenario = pool, pool.world, scenario
        self._checker = RecoveryChecker(pool)
        self._sites = [RestartableSite(pool, self._checker, f"site{index}") for index in range(len(scenario.behaviors))]
        self._administrator_log = SimulatedLogFile()
        self._commands: list[tuple[Process, asyncio.Task]] = []
        self._snapshot: Snapshot | None = None
        self._reader = Process("reader", SITE_HOST)
        self._key_numbers = count(1)
        self._rotations: dict[RestartableSite, asyncio.Task] = {}

    async def run(self) -> None:
        compacted_size = 0 if self._scenario.has_frequent_snapshots else finality.MIN_COMPACTED_SIZE
        periods = SHORT_SILENCE if self._scenario.rolls_back_discontinuities else []
        with replace_attributes([(finality, "MIN_COMPACTED_SIZE", compacted_size), *periods]):
            await self._found_pool()
            for site in self._sites:
                site.start()
            injector = FaultInjector(self._pool, self._scenario.faults)
            for command in self._scenario.early_commands:
                await asyncio.sleep(self._world.random.random())
                await self._start_command(getattr(self, f"_{command}"))
            for index, outage in enumerate(self._scenario.outages):
                await self._run_outage(outage, self._scenario.outages[index + 1 :])
            await injector.end_faults()
            await self._run_final_round()

    async def _found_pool(self) -> None:
        self._pool.etcd.before_commit = self._checker.check_commit
        await self._pool.found_pool([site.name for site in self._sites], None)
        self._world.observers.append(self._start_reader)

    def _start_reader(self, event: Event) -> None:
        if event.name in ("mode_adopting_log", "mode_resuming", "mode_serving"):
            self._reader.start_task(self._read_chain())

    async def _read_chain(self) -> None:
        """A client without state never sees the chain go backward, except at a discontinuity."""
        client, checker = create_client(self._pool, "admin"), self._checker
        expected, discontinuity_count = checker.final_revision_number, len(checker.discontinuities)
        with suppress(UnavailableError):
            match self._world.random.randrange(3):
                case 0:
                    actual = (await client.get_head()).message.number
                case 1:
                    actual = len(await client.list_revisions()) - 1
                case _:
                    actual = max((item.message.head_revision for item in await client.list_results()), default=0)
            is_current = actual >= expected or discontinuity_count != len(checker.discontinuities)
            checker.require(is_current, "loss", f"a reader got revision {actual} as the head, expected {expected}")

    async def _wait_for_moment(self, moment: Moment) -> None:
        events: list[Event] = []
        reached = asyncio.get_running_loop().create_future()

        def observe_event(event: Event) -> None:
            if event.name == moment.trigger:
                events.append(event)
                if len(events) > moment.skipped_count and not reached.done():
                    reached.set_result(None)

        self._world.observers.append(observe_event)
        await asyncio.wait([reached], timeout=MAX_MOMENT_WAIT_S)
        self._world.observers.remove(observe_event)
        await asyncio.sleep(moment.delay_s)

    async def _run_outage(self, outage: Outage, later_outages: tuple[Outage, ...]) -> None:
        def select_sites(absence: Absence) -> list[RestartableSite]:
            return [site for site, drawn in zip(self._sites, outage.absences, strict=False) if drawn is absence]

        if outage.snapshot is not None:
            await self._wait_for_moment(outage.snapshot)
        if outage.snapshot is not None or self._snapshot is None:
            self._snapshot = take_snapshot(self._pool)
            self._world.record_event("snapshot_taken")
        if not self._scenario.changes_enrollments:
            await self._store_first_appointment()
        for site in select_sites(Absence.BEFORE):
            site.stop()
        for command in outage.commands:
            self._start_command(getattr(self, f"_{command}"))
        await self._wait_for_moment(outage.start)

        self._world.record_event("outage_started", loss=outage.loss, nodes=outage.node_indices)
        stop_nodes(self._pool)
        self._stop_commands()
        late_sites, gone_sites = select_sites(Absence.AFTER), select_sites(Absence.FOR_GOOD)
        for site in late_sites + gone_sites:
            site.stop()
        if self._scenario.has_faulty_site:
            self._sites[0].stop()
            self._sites[0].log_file = SimulatedLogFile()
        await asyncio.sleep(self._world.random.random())
        change_disks(self._pool, outage.loss, outage.node_indices, self._snapshot)
        start_nodes(self._pool)
        for site in self._sites:
            if site not in late_sites + gone_sites:
                site.start()
        if outage.has_administrator:
            self._start_command(PoolClient.get_member)
        if not later_outages or later_outages[0].snapshot is not None:
            await self._finish_recovery(late_sites, gone_sites)

    async def _store_first_appointment(self) -> None:
        if self._administrator_log.log.final_index == 0:
            await self._require_progress(lambda: self._checker.state.final_index, "no entry became final")
            await self._start_command(PoolClient.get_member)

    async def _finish_recovery(self, late_sites: list[RestartableSite], gone_sites: list[RestartableSite]) -> None:
        if late_sites or gone_sites:
            await asyncio.sleep(ABSENCE_S)
        for site in late_sites:
            site.start()
        self._start_command(self._wait_for_service)
        if gone_sites and not await poll_until(lambda: self._checker.state.is_serving, ABSENCE_S):
            rolls_back = self._scenario.rolls_back_discontinuities
            await self._start_command(partial(self._force_discontinuity, has_no_other_disks=not rolls_back))
            await asyncio.sleep(ABSENCE_S * self._world.random.random())
            if rolls_back:
                await self._roll_back_to_abandoned_sites(gone_sites)
        for site in gone_sites:
            site.start()
        await self._require_progress(lambda: self._checker.state.is_serving, "the pool did not resume")
        if self._checker.discontinuities:  # The sites that were gone could resume an earlier snapshot.
            self._snapshot, self._administrator_log.log = None, replace(self._administrator_log.log, final_index=0)

    async def _roll_back_to_abandoned_sites(self, gone_sites: list[RestartableSite]) -> None:
        stop_nodes(self._pool)
        self._stop_commands()
        for site in self._sites:
            site.stop()
        change_disks(self._pool, DiskLoss.ROLLBACK, tuple(range(len(self._world.nodes))), self._snapshot)
        start_nodes(self._pool)
        for site in gone_sites:
            site.start()
        await asyncio.sleep(ABSENCE_S)
        for site in self._sites:
            site.start()
        self._start_command(self._wait_for_service)

    async def _run_final_round(self) -> None:
        for site in self._sites:
            site.start()
        task = self._start_command(self._admit_all_sites)
        await self._require_progress(task.done, "the administrator could not reinstate the sites")
        sites = task.result()
        number = self._checker.round_state.round_number
        await self._require_progress(
            lambda: all(site.accepted_round_number > number for site in sites),
            f"no revision after round {number} has accepted each site",
        )

    async def _require_progress(self, predicate: Callable[[], object], message: str) -> None:
        if not await poll_until(predicate, PROGRESS_TIMEOUT_S):
            self._checker.require(False, "progress", f"{message} within {PROGRESS_TIMEOUT_S:g} s")
            await asyncio.Event().wait()

    # The administrator's commands. Like the real ones, each is a witness while it runs, and stores the log at its end.

    def _start_command(self, operation: Callable[[PoolClient], Awaitable[object]]) -> asyncio.Task:
        async def run_command() -> object:
            client = create_client(self._pool, "admin")
            async with Witness(client, self._administrator_log) as witness:
                await witness.fetch_current_log()
                result = await operation(client)
                discontinuity_count = len(self._checker.discontinuities)
                durability = Durability.NODES
                with suppress(UnavailableError):
                    durability = await witness.wait_for_finality(ABSENCE_S * (operation == self._revoke))
                if isinstance(result, RestartableSite):  # The command hands out the credentials at its end.
                    result.start()
                is_revoked = operation == self._revoke and durability is Durability.FINAL
                if is_revoked and discontinuity_count == len(self._checker.discontinuities):
                    self._checker.revoked_names.add(result)
                return result

        process = Process("admin", SITE_HOST)
        self._commands.append((process, task := process.start_task(run_command())))
        task.add_done_callback(self._check_command)
        return task

    def _check_command(self, task: asyncio.Task) -> None:
        if not task.cancelled():
            self._checker.require(task.exception() is None, "crash", f"a command failed: {task.exception()!r}")

    def _stop_commands(self) -> None:
        for process, _ in self._commands:
            process.kill()

    async def _revoke(self, client: PoolClient) -> str:
        name = self._world.random.choice(self._sites[: len(self._scenario.behaviors)]).name
        await client.request("POST", "/v1/admin/revocations", object, [name])
        return name

    async def _enroll(self, client: PoolClient, name: str | None = None) -> RestartableSite:
        name = name or f"site{len(self._sites)}"
        self._sites.append(site := RestartableSite(self._pool, self._checker, name, f"key{next(self._key_numbers)}"))
        try:
            await client.put_members([Member(name, public_key=get_key(site.key_name).public_key)])
        except RefusalError as error:
            # The retry of a committed request must not undo a concurrent reissue. Any other refusal is a violation.
            stored_key = {item.name: item.public_key for item in await client.list_members()}.get(name)
            other_keys = [get_key(item.key_name).public_key for item in self._sites if item is not site]
            is_own_key = error.reason is Reason.CONFLICT and error.message.endswith(f"registered for {name!r}")
            if not (is_own_key and stored_key in other_keys):
                raise
        return site

    async def _reissue(self, client: PoolClient, is_stopped: bool = False) -> RestartableSite:
        previous = self._world.random.choice(self._sites)
        if is_stopped:
            previous.stop()
        self._checker.reissued_names.add(previous.name)
        return await self._enroll(client, previous.name)

    async def _reissue_stopped_site(self, client: PoolClient) -> RestartableSite:
        return await self._reissue(client, is_stopped=True)

    async def _rotate_key(self, _: PoolClient) -> None:
        """The site's command outlives an outage."""
        site = self._world.random.choice(self._sites)
        if site not in self._rotations:
            self._rotations[site] = self._reader.start_task(site.rotate_key(f"key{next(self._key_numbers)}"))

    async def _merge_organizations(self, client: PoolClient) -> None:
        names = [site.name for site in self._world.random.choices(self._sites[: len(self._scenario.behaviors)], k=2)]
        await client.request("POST", ORGANIZATIONS_PATH, object, dict.fromkeys(names, "organization"))

    async def _revoke_all(self, client: PoolClient) -> None:
        names = [member.name for member in await client.list_members() if member.is_active_site]
        await client.request("POST", "/v1/admin/revocations", object, names)

    async def _sign_discontinuity(self, client: PoolClient, has_no_other_disks: bool = True) -> None:
        discontinuity = await client.request("GET", DISCONTINUITY_PATH, Discontinuity)
        epoch = replace(discontinuity.epoch, nonce=self._world.random.randbytes(32).hex())
        with suppress(RefusalError):
            signed = get_signer("root").sign_message(replace(discontinuity, epoch=epoch))
            target = f"{DISCONTINUITY_PATH}?{NO_OTHER_DISKS_PARAMETER}={has_no_other_disks:d}"
            await client.request("POST", target, object, signed)
        await poll_until(lambda: self._checker.state.is_serving, ABSENCE_S)

    async def _change_quorum(self, client: PoolClient) -> None:
        async def upload_config(client: PoolClient, settings: PoolSettings) -> PoolSettings:
            config = decode_message(self._pool.disks.contents[settings.config], PoolConfig)
            rounds = replace(config.rounds, quorum=self._world.random.randint(1, len(self._scenario.behaviors)))
            return replace(settings, config=await client.put_config(replace(config, rounds=rounds)))

        await swap_settings(client, upload_config)

    async def _wait_for_service(self, _: PoolClient) -> None:
        await poll_until(lambda: self._checker.state.is_serving, float("inf"))

    async def _force_discontinuity(self, client: PoolClient, has_no_other_disks: bool) -> None:
        known_count = len(self._checker.discontinuities)
        while not self._checker.state.is_serving and len(self._checker.discontinuities) == known_count:
            await self._sign_discontinuity(client, has_no_other_disks)
        may_need_adoption = (
            len(self._checker.discontinuities) > known_count and self._pool.trust_root.region_threshold > 1
        )
        if may_need_adoption and (await fetch_recovery_status(client)).lacks_revisions:
            await self._adopt_state(client)  # `pool reconcile` asks for it on the same condition.

    async def _adopt_state(self, client: PoolClient) -> None:
        """Act as ``coframe pool adopt`` does."""
        adoption = Adoption(self._pool.trust_root.trust_version, self._world.random.randbytes(32).hex())
        proof = await client.request("POST", ADOPTIONS_PATH, ChangeProof, get_signer("root").sign_message(adoption))
        self._pool.change_key_set(KeySetChange(anchor_hash=hash_message(proof.anchor)))

    async def _admit_all_sites(self, client: PoolClient) -> list[RestartableSite]:
        """Return the sites whose keys the pool has."""
        await self._wait_for_service(client)
        await poll_until(
            lambda: all(
                task.done() or not process.is_alive or process is PROCESS.get() for process, task in self._commands
            ),
            ABSENCE_S,
        )
        for process, _ in self._commands:
            if process is not PROCESS.get():
                process.kill()
        self._checker.revoked_names.clear()
        reinstated_round = self._checker.round_state.round_number + 1
        await poll_until(lambda: all(task.done() for task in self._rotations.values()), ABSENCE_S)

        def list_keys(site: RestartableSite) -> list[str]:
            return [get_key(name).public_key for name in site.list_key_names()]

        def is_changing(member: Member) -> bool:
            return member.is_active_site and any(member.public_key in list_keys(site)[1:] for site in self._sites)

        while any(map(is_changing, members := await client.list_members())):
            await asyncio.sleep(1)  # The site completes or repeats its rotation. A revoked one waits to be reinstated.
        stored = {member.name: member.public_key for member in members}
        keys = {
            site: stored[site.name] if stored.get(site.name) in list_keys(site) else list_keys(site)[0]
            for site in self._sites
        }
        sites = {site.name: site for site, key in keys.items() if stored.get(site.name, key) == key}
        lost_names = sorted({site.name for site in self._sites} - sites.keys())
        self._checker.require(not lost_names, "loss", f"the pool has none of the keys of {lost_names}")
        await client.put_members(
            [Member(name, public_key=keys[site], reinstated_round=reinstated_round) for name, site in sites.items()]
        )
        return list(sites.values())
