"""A process that hosts simulated sites. It reads a ``WorkerSpec`` from standard input and exits when that closes."""

import asyncio
import contextlib
import gc
import logging
import os
import shutil
import sys
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import aiohttp
import msgspec
import structlog
import uvloop

from coframe.admin.founding import ensure_pool_founded
from coframe.aggregation.assets import PoolAssets
from coframe.client.credentials import Credentials
from coframe.client.link import Link, RateLimiter
from coframe.client.pool_cache import PoolCache
from coframe.client.transport import ClientOptions, PoolClient
from coframe.protocol.api import RoundOutcome
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import CoframeError, RefusalError
from coframe.site.agent import run_pollers
from coframe.site.client import PreparedSubmission, SiteClient, SiteOptions
from coframe.site.disclosure_policy import DisclosurePolicy
from coframe.site.follower import Round
from coframe.site.settings import SiteSettings
from coframe.testbed.barrier import BarrierClient, derive_barrier_token
from coframe.testbed.behaviors import CopyingSite, SimulatedSite, create_site
from coframe.testbed.contributors import create_contributor, generate_site_episodes, select_canaries
from coframe.testbed.error_reporter import ErrorReporter
from coframe.testbed.history import CanaryDeclared, HistoryRecorder, RevisionHeld, SiteFailed
from coframe.testbed.population import SiteProfile, create_generator, derive_site_key
from coframe.testbed.shared_weights import SharedWeightsFile, SharedWeightsStore
from coframe.testbed.worker_pool import UPLOAD_UNITS_PER_SITE, Stage, WorkerSpec
from coframe.testbed.workload import Trigger, draw_quantity

# The episodes are synthetic. With a daily limit, a site requests a node's time in each round, as a daemon does.
SETTINGS = SiteSettings(disclosure=DisclosurePolicy(allow_any_network=True), max_submissions_per_day=1_000_000)
ANSWER_THREAD_COUNT = 4  # More threads would starve the event loop of the GIL, and stall every site of the process.


def create_latency_middleware(round_trip_ms: float) -> aiohttp.ClientMiddlewareType:
    """Half of ``round_trip_ms`` delays each request, and half each reply."""

    async def delay_exchange(request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType) -> aiohttp.ClientResponse:
        await asyncio.sleep(round_trip_ms / 2000)
        response = await send(request)
        with contextlib.ExitStack() as on_cancellation:
            on_cancellation.callback(response.close)
            await asyncio.sleep(round_trip_ms / 2000)
            on_cancellation.pop_all()
        return response

    return delay_exchange


class SiteRound:
    """One site's progress through one round."""

    def __init__(self, site: SimulatedSite, barrier: BarrierClient, number: int) -> None:
        self.site = site
        self.submission: PreparedSubmission | None = None
        self.outcome: RoundOutcome | None = None
        self.is_prepared = asyncio.Event()
        self.is_finished = asyncio.Event()
        self._barrier = barrier
        self._number = number
        self._upload_units = 0

    def report_upload_fraction(self, fraction: float) -> None:
        if (units := int(fraction * UPLOAD_UNITS_PER_SITE)) > self._upload_units:
            self._barrier.add(Stage.UPLOADED.format_key(self._number), units - self._upload_units)
            self._upload_units = units


class SiteWorker:
    def __init__(self, spec: WorkerSpec, barrier: BarrierClient, recorder: HistoryRecorder, first_round: int) -> None:
        self._spec = spec
        self._workload = spec.workload
        self._barrier = barrier
        self._recorder = recorder
        self._first_round = first_round
        self._sites: dict[int, SimulatedSite] = {}
        self._newest_rounds: dict[int, Round] = {}  # By site index.
        self._reporters: dict[int, ErrorReporter] = {}  # By site index.
        self._weights_store = SharedWeightsStore(Path(spec.site_directory), spec.thread_count)

    async def run_rounds(self, administrator: Credentials) -> None:
        async with contextlib.AsyncExitStack() as stack:
            await self._create_sites(administrator, stack)
            # Collections of the long-lived objects would pause the event loop on the timed path.
            gc.freeze()
            if self._workload.pool.build_round_policy().interval_ms:
                await self._follow_schedule()
            else:
                for number in range(1, self._workload.run.round_count + 1):
                    await self._run_round(number)
            await asyncio.gather(*(reporter.runner.wait_for_jobs() for reporter in self._reporters.values()))

    async def _create_sites(self, administrator: Credentials, stack: contextlib.AsyncExitStack) -> None:
        """Each site has a daemon's connections and polls. They share only the configuration and the assets."""
        cache, executor = PoolCache(), ThreadPoolExecutor(1)
        async with PoolClient(administrator, ClientOptions(retry_timeout_s=None)) as pool:
            config = await cache.get_config(pool, (await pool.get_settings()).config)
            assets = await cache.get_assets(pool, config.assets)
        for profile in self._spec.sites:
            link = Link(profile.uplink_mbit_s, profile.downlink_mbit_s)
            middlewares = [create_latency_middleware(profile.round_trip_ms)] if profile.round_trip_ms else []
            observer = self._recorder.create_observer(profile.name)
            client_options = ClientOptions(None, link=link, observer=observer, middlewares=middlewares)
            options = SiteOptions(
                client_options,
                cache,
                executor,
                disclosure_limits=SETTINGS.disclosure,
                max_submissions_per_day=SETTINGS.max_submissions_per_day,
            )
            client = await asyncio.to_thread(self._create_client, profile, administrator, assets, options)
            self._sites[profile.index] = create_site(profile, await stack.enter_async_context(client))
            await stack.enter_async_context(run_pollers(client))
            stack.callback(self._reporters[profile.index].runner.cancel_jobs)
        for site in self._sites.values():
            if isinstance(site, CopyingSite) and site.profile.original_index is not None:
                self._sites[site.profile.original_index].copiers.append(site)
        await asyncio.gather(*(self._start_site(site.client) for site in self._sites.values()))

    async def _start_site(self, client: SiteClient) -> None:
        if self._workload.run.preload_weights:
            # No figure includes this download, and at 10 Mbit/s that of `large` would take 16 minutes.
            link = client.pool.connection.options.link
            downlink, link.downlink = link.downlink, RateLimiter(None)
            await client.synchronize_weights((await client.pool.get_head()).message.weights)
            link.downlink = downlink
        self._barrier.add(Stage.CREATED)

    def _create_client(
        self, profile: SiteProfile, administrator: Credentials, assets: PoolAssets, options: SiteOptions
    ) -> SiteClient:
        episodes = generate_site_episodes(profile, assets)
        self._recorder.record_event(CanaryDeclared(time_s=0, client=profile.name, patterns=select_canaries(episodes)))
        credentials = Credentials(
            administrator.identity, profile.name, derive_site_key(administrator.key, profile.name)
        )
        contributor = create_contributor(profile, episodes, assets.genesis_embeddings.shape[1], self._spec.thread_count)
        contributor.trace_memory_budget = self._spec.trace_memory_budget
        client = SiteClient(Path(self._spec.site_directory, profile.name), credentials, contributor, options)
        if self._workload.shares_weights:
            client.weights = SharedWeightsFile(client.store.work_directory, self._weights_store)
        self._reporters[profile.index] = ErrorReporter(client, SETTINGS, episodes)
        return client

    async def _run_round(self, number: int) -> None:
        site_rounds = {index: SiteRound(site, self._barrier, number) for index, site in self._sites.items()}
        await asyncio.gather(*(self._run_site_round(number, item, site_rounds) for item in site_rounds.values()))
        # Cleaning up and encoding the history would take CPU time from the sites that still download.
        await self._barrier.wait_for_total(Stage.HELD.format_key(number), self._workload.run.participant_count)
        await asyncio.gather(*(self._finish_round(number, item) for item in site_rounds.values()))
        await self._report_round(number)

    async def _follow_schedule(self) -> None:
        """Each site goes from round to round by itself, so a slow one can miss a round."""
        rounds = {
            number: {index: SiteRound(site, self._barrier, number) for index, site in self._sites.items()}
            for number in range(1, self._workload.run.round_count + 1)
        }

        async def run_site(index: int) -> None:
            for number, site_rounds in rounds.items():
                await self._run_site_round(number, site_rounds[index], site_rounds)
                await self._finish_round(number, site_rounds[index])
                site_rounds[index].is_finished.set()

        async def report_rounds() -> None:
            for number, site_rounds in rounds.items():
                await asyncio.gather(*(item.is_finished.wait() for item in site_rounds.values()))
                await self._report_round(number)

        await asyncio.gather(report_rounds(), *map(run_site, self._sites))

    async def _report_round(self, number: int) -> None:
        await self._barrier.send_history(number, self._recorder.drain_lines())
        self._barrier.add(Stage.FINISHED.format_key(number), len(self._sites))

    async def _run_site_round(self, number: int, item: SiteRound, site_rounds: dict[int, SiteRound]) -> None:
        site, client, profile = item.site, item.site.client, item.site.profile
        pool_round = self._first_round + number - 1
        triggers = {fault.trigger for fault in self._workload.fault if fault.round == number}
        site.on_upload_progress = item.report_upload_fraction if Trigger.UPLOAD_FRACTION in triggers else None
        await self._barrier.wait_for_total(Stage.OPENED.format_key(number), 1)
        with self._record_failure(profile, pool_round):
            current = self._newest_rounds.get(profile.index)
            while current is None or current.record.round_number < pool_round:
                current = self._newest_rounds[profile.index] = await client.wait_for_round()
            if profile.original_index is not None:
                await site_rounds[profile.original_index].is_prepared.wait()
            if current.record.round_number == pool_round:
                item.submission = await site.prepare_submission(current)
                if item.submission and isinstance(client.weights, SharedWeightsFile):
                    client.weights.share_start_weights(item.submission)
        item.is_prepared.set()
        self._barrier.add(Stage.PREPARED.format_key(number))
        if item.submission is not None:
            if self._workload.run.burst:
                await self._barrier.wait_for_total(Stage.RELEASED.format_key(number), 1)
            generator = create_generator(self._workload.seed, "arrival", profile.index, number)
            await asyncio.sleep(draw_quantity(self._workload.traffic.arrival_s, generator))
            with self._record_failure(profile, pool_round):
                await site.deliver_submission(item.submission)
        if site.on_upload_progress is not None:
            item.report_upload_fraction(1.0)
        self._barrier.add(Stage.ANSWERED.format_key(number))

        async def repeat_submission() -> None:
            if item.submission is not None and client.should_repeat_submission(pool_round):
                with self._record_failure(profile, pool_round):
                    await site.deliver_submission(item.submission)

        with self._record_failure(profile, pool_round):
            item.outcome = await client.wait_for_outcome(pool_round, repeat_submission)
            await client.apply_outcome(item.outcome)
            time_s, head = self._recorder.get_time(), client.get_head()
            self._recorder.record_event(
                RevisionHeld(
                    time_s=time_s,
                    client=profile.name,
                    round=pool_round,
                    revision=head.number,
                    revision_hash=hash_message(head),
                )
            )
        self._barrier.add(Stage.HELD.format_key(number))

    async def _finish_round(self, number: int, item: SiteRound) -> None:
        client = item.site.client
        with self._record_failure(item.site.profile, self._first_round + number - 1):
            if item.submission is not None:
                await item.site.resubmit_after_round(item.submission)
            item.submission = None
            if item.outcome is not None:
                await item.site.answer_late_audit(item.outcome)
                entry = await client.finish_round(item.outcome)
                if entry.error_message is not None:
                    raise CoframeError(entry.error_message)
                if item.outcome.revision is not None and client.weights.digest == client.get_head().weights.digest:
                    await self._reporters[item.site.profile.index].report_head()

    @contextlib.contextmanager
    def _record_failure(self, profile: SiteProfile, pool_round: int) -> Iterator[None]:
        try:
            yield
        except RefusalError:
            pass  # The request's own event has the reason.
        except CoframeError as error:
            time_s = self._recorder.get_time()
            self._recorder.record_event(
                SiteFailed(time_s=time_s, client=profile.name, round=pool_round, message=str(error))
            )


async def run_worker(spec: WorkerSpec) -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(ANSWER_THREAD_COUNT))
    administrator = await ensure_pool_founded(Path(spec.credentials_directory), ClientOptions(retry_timeout_s=None))
    token = derive_barrier_token(administrator.key, spec.workload)
    async with aiohttp.ClientSession() as session, asyncio.TaskGroup() as tasks:
        barrier = BarrierClient(session, spec.barrier_url, token, spec.name)
        sender = tasks.create_task(barrier.send_counters())
        await barrier.wait_for_new_run(Stage.CREATED, spec.workload.run.participant_count)
        first_round = await barrier.wait_for_total(Stage.FIRST_ROUND, 1)
        recorder = HistoryRecorder(await barrier.estimate_epoch())
        await SiteWorker(spec, barrier, recorder, first_round).run_rounds(administrator)
        sender.cancel()
        await barrier.flush_counters()


def exit_with_parent(site_directory: str) -> None:
    """If the runner was killed, nothing else would free the memory that the sites' files occupy."""
    while os.read(sys.stdin.fileno(), 1):
        pass
    shutil.rmtree(site_directory, ignore_errors=True)
    os._exit(1)


def main() -> None:
    spec = msgspec.json.decode(sys.stdin.buffer.readline(), type=WorkerSpec)
    threading.Thread(target=exit_with_parent, args=[spec.site_directory], daemon=True).start()
    structlog.configure(wrapper_class=structlog.make_filtering_bound_logger(logging.WARNING))
    uvloop.run(run_worker(spec))


if __name__ == "__main__":
    main()
