"""Chooses the node for each operation, and retries the operation on that node or another."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from typing import Any, TypeVar

import aiohttp
import structlog

from coframe.client.attempt import Attempt, ClientState, ProxyLimitError
from coframe.client.chain_exchange import NodeSignatureError, exchange_chains, verify_node_signature
from coframe.client.credentials import Credentials
from coframe.client.http_session import CONNECTION_REFUSED
from coframe.client.node_order import Tiers, order_nodes
from coframe.client.requests import ClientOptions, Request
from coframe.client.watchdog import IdleConnectionError, NearerNodeError, StallError, Watchdog
from coframe.concurrency.retries import RetryPolicy
from coframe.protocol.errors import Reason, RefusalError, UnavailableError
from coframe.protocol.signatures import Signed

__all__ = ["Attempt", "ClientOptions", "Connection", "Request"]

RETRY_POLICY = RetryPolicy(0.05 / 1.5, 2.0, growth_factor=1.5, jitter_fraction=0.5)
FIRST_WARNING_DELAY_S = 5.0
LASTING_FAILURE_S = 5.0
BALANCED_ATTEMPT_COUNT = 5  # A load balancer sends all to one node of three in 1 of 81 cases, if it draws at random.
WARNING_INTERVAL_S = 60.0
RETURN_DELAY_S = 30.0  # A client that has left its nearest nodes tries them again after this long.
CLOSED_PORT_ADVICE = "A starting node can also refuse connections; `etcd_guard` in its log says for what it waits"

logger = structlog.get_logger()

T = TypeVar("T")
ListSigned = Callable[[T], Iterable[Signed[Any] | None]]


def _format_causes(errors: Mapping[str, RefusalError], probe_refusals: Mapping[str, str]) -> str:
    """Both arguments are by node URL. Nodes with the same message share one entry.

    A request waits for a lost quorum without a reply, so only the readiness probe gives that cause.
    """
    messages = {url: error.message for url, error in errors.items()}
    messages |= {
        url: message
        for url, message in probe_refusals.items()
        if url not in errors or isinstance(errors[url], StallError)
    }
    urls_by_message: dict[str, list[str]] = {}
    for url, message in sorted(messages.items()):
        urls_by_message.setdefault(message, []).append(url)
    return "; ".join(f"{', '.join(urls)}: {message}" for message, urls in urls_by_message.items())


class Connection(ClientState):
    """Runs operations on one node at a time, and stays on that node until it fails."""

    def __init__(self, credentials: Credentials, options: ClientOptions) -> None:
        super().__init__(credentials, options)
        self._watchdog = Watchdog(self, self.should_avoid_node, self._has_nearer_node)
        self._node_order: list[int] = []
        self._tiers: Tiers = ()  # Those that ``_node_order`` follows.
        self._moved_at = 0.0
        self._is_uploading = False
        self._warned_at = float("-inf")
        self.lasting_failure = asyncio.Event()  # Set at each retry of an operation that fails for LASTING_FAILURE_S.
        self.node_urls = tuple(credentials.identity.node_urls)
        self.node_index = self._rank = 0
        self.select_node(int(credentials.key.public_key[:8], 16))

    def set_node_urls(self, urls: Sequence[str]) -> None:
        """Use another list of nodes from the next attempt on."""
        if tuple(urls) != self.node_urls:
            self.node_urls = tuple(urls)
            self.monitor.set_node_urls(urls)
            self.select_node(self._rank)

    def adopt_node_urls(self, urls: Sequence[str]) -> bool:
        """Use the ``urls`` of a signed round record, and return whether they apply.

        A client that uses none of them reaches the pool under other names, such as a load balancer's.
        """
        if set(urls).isdisjoint(self.node_urls):
            return False
        self.set_node_urls(urls)
        return True

    def select_node(self, rank: int) -> None:
        """Move to the nearest usable node. The ranks spread evenly over the nodes that are equally near."""
        self._rank, self._tiers = rank, self._get_tiers()
        self._node_order = order_nodes(self._tiers, rank)
        self.return_to_first_node()

    @property
    def is_uploading(self) -> bool:
        return self._is_uploading

    def set_uploading(self, is_uploading: bool) -> None:
        """Use the nearest checking node for a submission, and otherwise the nearest of all nodes."""
        if self._is_uploading and not is_uploading:  # The download must not cross a link because the upload had to.
            self._moved_at = -math.inf
        self._is_uploading = is_uploading
        self._follow_distances()

    def _get_tiers(self) -> Tiers:
        distances, node_count = self.monitor.distances, len(self.node_urls)
        tiers = distances.upload_tiers if self._is_uploading else distances.tiers
        # A client that shares the monitor may know another list of nodes.
        return tiers if sum(map(len, tiers)) == node_count else (tuple(range(node_count)),)

    def _follow_distances(self) -> None:
        is_return_due = self.node_index not in self._tiers[0] and time.monotonic() - self._moved_at >= RETURN_DELAY_S
        if is_return_due or self._tiers != self._get_tiers():
            self.select_node(self._rank)

    def _has_nearer_node(self, node_index: int) -> bool:
        """Return whether changed tiers prefer a nearer node. A cut-off region's outdated ones move nobody back."""
        if (tiers := self._get_tiers()) == self._tiers:
            return False
        first_index = self._find_usable_node(order_nodes(tiers, self._rank))
        ranks = {index: rank for rank, tier in enumerate(self.monitor.distances.tiers) for index in tier}
        return ranks.get(first_index, 0) < ranks.get(node_index, 0)

    def return_to_first_node(self) -> None:
        """After a short outage, most sites would otherwise stay on the node that was ready first."""
        self.node_index, self._moved_at = self._find_usable_node(self._node_order), time.monotonic()

    def leave_node(self, node_index: int, preferred_nodes: Sequence[int] = ()) -> None:
        """Move to the next usable node, unless a concurrent operation has already left ``node_index``."""
        if len(self.node_urls) == 1:  # Behind a load balancer, only a new connection reaches another node.
            self.retire_sessions()
        if self.node_index == node_index:
            start, self._moved_at = self._node_order.index(node_index) + 1, time.monotonic()
            candidates = (self._node_order[start:] + self._node_order[: start - 1]) or [node_index]
            self.node_index = self._find_usable_node(sorted(candidates, key=lambda index: index not in preferred_nodes))
            if self.node_index in preferred_nodes:  # The pool has divided the sites by the nodes' speeds.
                self._node_order.sort(key=lambda index: index != self.node_index)

    def _find_usable_node(self, candidates: list[int]) -> int:
        return min(candidates, key=lambda index: (self.monitor.is_suspected(index), self.monitor.is_avoided(index)))

    def should_avoid_node(self, node_index: int) -> bool:
        """A site that can reach no better node stays, and so does a client that never fails over."""
        monitor = self.monitor
        if self.options.retry_timeout_s == 0 or not monitor.is_avoided(node_index):
            return False
        return any(not monitor.is_suspected(index) and not monitor.is_avoided(index) for index in self._node_order)

    async def run_operation(
        self,
        operation: Callable[[Attempt], Awaitable[T]],
        list_signed: ListSigned[T] = lambda _: (),
        confirms_refusals: bool = False,
    ) -> T:
        """Retry ``operation``, which must be idempotent, until it returns or fails for a permanent reason.

        The pool must have signed the messages that ``list_signed`` finds in its result. With
        ``confirms_refusals``, a permanent reason needs the word of more than one node.
        """

        async def run_with_exchange(attempt: Attempt) -> T:
            await exchange_chains(attempt, self.credentials.trust_store, reply := await operation(attempt))
            for signed in filter(None, list_signed(reply)):
                verify_node_signature(self.credentials.trust_store, signed)
            return reply

        errors: dict[str, RefusalError] = {}
        refused_at: dict[str, list[float]] = {}
        failure_count = node_failure_count = stall_count = 0
        first_failure_at: float | None = None
        self._follow_distances()
        while True:
            if self._has_nearer_node(self.node_index):
                self.select_node(self._rank)
            if self.should_avoid_node(self.node_index):
                self.leave_node(self.node_index)
            attempt = Attempt(self, self.node_index, self.node_urls[self.node_index])
            try:
                # Each stall doubles the timeouts, so that an operation completes on a cluster that is only slow.
                return await self._watchdog.supervise_attempt(attempt, run_with_exchange, 2 ** min(stall_count, 4))
            except NearerNodeError:
                continue
            except NodeSignatureError as error:
                if self._is_confirmed(attempt.node_url, refused_at):
                    self.leave_node(attempt.node_index)
                    raise
                errors[attempt.node_url] = failure = RefusalError(Reason.NODE_BUSY, str(error))
            except RefusalError as error:
                # A site passes on a hash mismatch only if its own hash of the payload confirms it.
                is_costly = confirms_refusals and error.reason is not Reason.PAYLOAD_HASH_MISMATCH
                needs_confirmation = is_costly or error.reason is Reason.UNAUTHENTICATED
                if not error.reason.is_retryable and (
                    not needs_confirmation or self._is_confirmed(attempt.node_url, refused_at)
                ):
                    raise
                if error.reason is Reason.NODE_BUSY and attempt.node_url not in refused_at:
                    refused_at = {url: [] for url in refused_at}  # This node runs, so its word is worth the wait.
                errors[attempt.node_url] = failure = error
            if all(isinstance(errors.get(url), ProxyLimitError) for url in self.node_urls):
                raise RefusalError(Reason.REQUEST_TOO_LARGE, failure.message)
            failed_at = time.monotonic()
            if attempt.has_advanced:
                failure_count, stall_count, first_failure_at = 0, 0, None
            # A node queues downloads, so this one may wait for the others that share the link.
            if first_failure_at is None or (
                attempt.is_download and self.options.link.has_download_advanced(first_failure_at)
            ):
                first_failure_at = failed_at
            self._check_retry_timeout(failed_at - first_failure_at, failure, errors)
            if failed_at - first_failure_at >= LASTING_FAILURE_S:
                self.lasting_failure.set()
            failure_count += 1
            node_failure_count += 1
            stall_count += isinstance(failure, StallError)
            if await self._should_leave_node(attempt.node_index, failure, node_failure_count):
                self.leave_node(attempt.node_index, attempt.preferred_nodes)
                node_failure_count = 0
            if failure_count > 1 or attempt.upload_duration_s:  # The node first stores the last bytes of an upload.
                await asyncio.sleep(RETRY_POLICY.compute_delay(failure_count))

    def _is_confirmed(self, node_url: str, refused_at: dict[str, list[float]]) -> bool:
        """Record a refusal or a wrong signature, which one faulty node can cause, and return whether it is the pool's.

        ``refused_at`` keeps the times of each URL's. If no other node answers for a while, one node's stands.
        """
        (times := refused_at.setdefault(node_url, [])).append(time.monotonic())
        timeout_s = math.inf if self.options.retry_timeout_s is None else self.options.retry_timeout_s
        if times[-1] - times[0] >= min(LASTING_FAILURE_S, timeout_s / 2):
            return True
        return len(times) >= BALANCED_ATTEMPT_COUNT if self.is_balanced else 2 * len(refused_at) > len(self.node_urls)

    @property
    def is_balanced(self) -> bool:
        return len(self.node_urls) == 1 < self.count_pool_nodes()

    def count_majority_attempts(self) -> int:
        """Return how many attempts, with ``leave_node`` between them, get past a minority that sends wrong bytes."""
        return 2 * BALANCED_ATTEMPT_COUNT if self.is_balanced else len(self.node_urls) // 2 + 1

    def count_pool_nodes(self) -> int:
        """Behind a load balancer, the pool has more nodes than the client has addresses."""
        chain = self.credentials.trust_root.chain
        return len(chain.key_set.message.nodes) if chain else len(self.node_urls)

    def _check_retry_timeout(self, duration_s: float, failure: RefusalError, errors: dict[str, RefusalError]) -> None:
        """Raise once ``duration_s`` reaches the retry timeout. Without a timeout, log the causes periodically."""
        timeout_s = self.options.retry_timeout_s
        causes = _format_causes(errors, self.monitor.get_probe_refusals())
        if timeout_s is None:
            if duration_s >= FIRST_WARNING_DELAY_S and time.monotonic() - self._warned_at >= WARNING_INTERVAL_S:
                self._warned_at = time.monotonic()
                details = {"advice": advice} if (advice := self.options.outage_advice) else {}
                logger.warning("no node is available; retrying", duration_s=round(duration_s), cause=causes, **details)
        elif duration_s >= timeout_s:
            message = f"no node completed the request within {timeout_s:g} s ({causes})"
            if all(error.message == CONNECTION_REFUSED for error in errors.values()):
                message += f". {CLOSED_PORT_ADVICE}"
            raise UnavailableError(message, failure.reason)

    async def _should_leave_node(self, node_index: int, failure: RefusalError, node_failure_count: int) -> bool:
        """A node that may be ready gets a second attempt, which saves the nodes from moving an upload's bytes."""
        if failure.reason in (Reason.OFFSET_MISMATCH, Reason.RATE_LIMITED):
            return node_failure_count >= 8
        if isinstance(failure, IdleConnectionError):
            return node_failure_count >= 2
        if isinstance(failure.__cause__, aiohttp.ClientConnectorError):
            self.monitor.suspect_node(node_index)
            return True
        is_refused_by_node = (
            failure.reason in (Reason.NODE_BUSY, Reason.STORAGE_FULL) or not failure.reason.is_retryable
        )
        if isinstance(failure, StallError | ProxyLimitError) or is_refused_by_node or node_failure_count >= 2:
            return True
        return failure.__cause__ is None and await self.monitor.detect_failure(node_index)
