"""The metadata store of a replicated pool."""

import asyncio
from base64 import b64decode
from collections.abc import AsyncGenerator, AsyncIterator, Sequence
from contextlib import aclosing, suppress
from itertools import groupby
from typing import Any, NamedTuple

from coframe.concurrency.tasks import TaskCache
from coframe.protocol.errors import UnavailableError
from coframe.storage.metadata.batching import TransactionBatcher
from coframe.storage.metadata.gateway import CompactedRevisionError, EtcdGateway, OversizedReplyError, Reply
from coframe.storage.metadata.store import (
    KeyRange,
    MetadataStore,
    Transaction,
    ValuePrefix,
    WatchEvent,
    compute_prefix_range,
)

# etcd limits a page only by its record count, so each page's count follows from the sizes in the previous one.
PAGE_BYTES = 2 << 20
FIRST_PAGE_RECORD_COUNT = 500
MAX_PAGE_RECORD_COUNT = 2000
WATCH_RECONNECT_DELAY_S = 0.05
STATUS_TIMEOUT_S = 1.0
SPACE_ALARM = "NOSPACE"


def _build_range(key_range: KeyRange) -> dict[str, Any]:
    # etcd refuses an empty key.
    return {"key": key_range[0] or b"\0", "range_end": key_range[1]}


def _build_comparisons(key: str, value: bytes | None) -> list[dict[str, Any]]:
    if value is None:
        return [{"key": key.encode(), "result": "EQUAL", "target": "VERSION", "version": 0}]
    bounds = {"EQUAL": value}
    if isinstance(value, ValuePrefix):  # etcd orders values by their bytes, and fails any comparison of an absent one.
        bounds = {"GREATER": bytes(value), "LESS": value[:-1] + bytes([value[-1] + 1])}
    return [{"key": key.encode(), "result": name, "target": "VALUE", "value": bound} for name, bound in bounds.items()]


def _build_transaction(transaction: Transaction) -> dict[str, Any]:
    deleted_ranges = map(compute_prefix_range, transaction.delete_prefixes)
    return {
        "compare": [item for key, value in transaction.expected.items() for item in _build_comparisons(key, value)],
        "success": [
            *({"request_put": {"key": key.encode(), "value": value}} for key, value in transaction.puts.items()),
            *({"request_delete_range": _build_range(key_range)} for key_range in deleted_ranges),
            *({"request_delete_range": {"key": key.encode()}} for key in transaction.delete_keys),
        ],
    }


def _decode_record(record: Reply) -> tuple[str, bytes]:
    # A damaged key need not be UTF-8. It then fails its record's checksum.
    return b64decode(record.get("key", "")).decode(errors="surrogateescape"), b64decode(record.get("value", ""))


def _decode_event(event: Reply) -> tuple[str, bytes | None]:
    key, value = _decode_record(event["kv"])
    return key, None if event.get("type") == "DELETE" else value


def has_space_alarm(status: Reply) -> bool:
    """``status`` is a reply to ``maintenance/status``."""
    return any(SPACE_ALARM in error for error in status.get("errors", ()))


class _Snapshot(NamedTuple):
    cluster_id: str
    revision: int
    records: dict[str, bytes]

    def check_cluster(self, reply: Reply) -> None:
        """A recovery founds a new cluster, in which ``revision`` means something else."""
        if (cluster_id := reply["header"]["cluster_id"]) != self.cluster_id:
            raise UnavailableError(f"the reply is from etcd cluster {cluster_id}, expected {self.cluster_id}")


class EtcdStore(MetadataStore):
    def __init__(self, gateway: EtcdGateway) -> None:
        self._gateway = gateway
        self._batcher = TransactionBatcher(self._commit_transactions)
        self._write_failures: TaskCache[int, str | None] = TaskCache(1)

    async def get(self, key: str) -> bytes | None:
        return await self._read_value({"key": key.encode()})

    async def get_local(self, key: str) -> bytes | None:
        return await self._read_value({"key": key.encode(), "serializable": True})

    async def get_local_range(self, key_range: KeyRange) -> dict[str, bytes]:
        return (await self._read_snapshot(key_range, is_local=True)).records

    async def read_change_token(self) -> object:
        header = (await self._gateway.call("kv/range", {"key": b"\0"}))["header"]
        return header["cluster_id"], header["revision"]

    async def open_snapshot(self) -> MetadataStore:
        return _RevisionStore(self, await self._read_current_revision())

    async def _read_current_revision(self) -> _Snapshot:
        header = (await self._gateway.call("kv/range", {"key": b"\0"}))["header"]
        return _Snapshot(header["cluster_id"], int(header["revision"]), {})

    async def _call_range(self, request: dict[str, Any]) -> Reply:
        return await self._gateway.call("kv/range", request)

    async def _read_value(self, request: dict[str, Any]) -> bytes | None:
        records = (await self._call_range(request)).get("kvs")
        return _decode_record(records[0])[1] if records else None

    async def _read_range(self, key_range: KeyRange) -> dict[str, bytes]:
        return (await self._read_snapshot(key_range)).records

    async def get_first_records(self, start_key: str, end_key: str, max_count: int) -> dict[str, bytes]:
        key_range = start_key.encode(), end_key.encode()
        async with aclosing(self._read_pages(key_range, keys_only=False, is_snapshot=False, limit=max_count)) as pages:
            return (await anext(pages))[1]

    async def list_keys(self, prefix: str) -> list[str]:
        return list((await self._read_snapshot(compute_prefix_range(prefix), keys_only=True)).records)

    async def list_local_keys(self, prefix: str) -> list[str]:
        return list((await self._read_snapshot(compute_prefix_range(prefix), keys_only=True, is_local=True)).records)

    async def iterate_pages(self) -> AsyncIterator[dict[str, bytes]]:
        async for _, page in self._read_pages(compute_prefix_range(""), keys_only=False, is_snapshot=False):
            yield page

    async def _read_snapshot(self, key_range: KeyRange, keys_only: bool = False, is_local: bool = False) -> _Snapshot:
        pages = self._read_pages(key_range, keys_only, is_snapshot=True, is_local=is_local)
        async with aclosing(pages):
            reply, page = await anext(pages)
            snapshot = _Snapshot(reply["header"]["cluster_id"], int(reply["header"]["revision"]), page)
            async for reply, page in pages:
                snapshot.check_cluster(reply)
                snapshot.records.update(page)
        return snapshot

    async def _read_pages(
        self, key_range: KeyRange, keys_only: bool, is_snapshot: bool, is_local: bool = False, limit: int = 0
    ) -> AsyncGenerator[tuple[Reply, dict[str, bytes]], None]:
        limit = limit or (MAX_PAGE_RECORD_COUNT if keys_only else FIRST_PAGE_RECORD_COUNT)
        request = _build_range(key_range) | {"limit": limit, "keys_only": keys_only}
        request |= {"serializable": True} if is_local else {}
        while True:
            try:
                reply = await self._call_range(request)
            except OversizedReplyError:
                if request["limit"] == 1:
                    raise
                request["limit"] = max(1, request["limit"] // 4)
                continue
            page = dict(map(_decode_record, reply.get("kvs", ())))
            yield reply, page
            if not reply.get("more"):
                return
            page_bytes = sum(len(key) + len(value) for key, value in page.items())
            request["limit"] = min(max(1, len(page) * PAGE_BYTES // page_bytes), MAX_PAGE_RECORD_COUNT)
            if is_snapshot:
                request.setdefault("revision", int(reply["header"]["revision"]))
                request["serializable"] = True  # This node's replica has applied that revision.
            request["key"] = b64decode(reply["kvs"][-1]["key"]) + b"\0"

    async def _commit_transaction(self, transaction: Transaction) -> bool:
        return await self._batcher.commit_transaction(transaction)

    async def _commit_transactions(self, transactions: Sequence[Transaction]) -> list[bool]:
        requests = list(map(_build_transaction, transactions))
        if len(requests) == 1:
            return [bool((await self._gateway.call("kv/txn", requests[0])).get("succeeded"))]
        reply = await self._gateway.call("kv/txn", {"success": [{"request_txn": request} for request in requests]})
        return [bool(response["response_txn"].get("succeeded")) for response in reply["responses"]]

    async def watch(self, prefix: str) -> AsyncGenerator[WatchEvent, None]:
        key_range = compute_prefix_range(prefix)
        while True:
            with suppress(UnavailableError):
                snapshot = await self._read_snapshot(key_range)
                yield True, {**snapshot.records}
                request = {"create_request": _build_range(key_range) | {"start_revision": snapshot.revision + 1}}
                async with aclosing(self._gateway.stream("watch", request)) as results:
                    async for result in results:
                        if result.get("canceled"):  # The start revision was compacted.
                            break
                        snapshot.check_cluster(result)
                        for _, events in groupby(result.get("events", ()), lambda event: event["kv"]["mod_revision"]):
                            yield False, dict(map(_decode_event, events))
            await asyncio.sleep(WATCH_RECONNECT_DELAY_S)

    async def find_write_failure(self) -> str | None:
        # /ready needs no credentials, so its callers share one request to etcd for each STATUS_TIMEOUT_S.
        period = int(asyncio.get_running_loop().time() / STATUS_TIMEOUT_S)
        return await self._write_failures.get_result(period, self._fetch_write_failure)

    async def _fetch_write_failure(self) -> str | None:
        with suppress(UnavailableError):  # A member that does not answer fails reads too.
            # The status lists the whole cluster's alarms, and needs no Raft entry.
            status = await self._gateway.call_once("maintenance/status", {}, STATUS_TIMEOUT_S)
            if has_space_alarm(status):
                return (
                    f"a write has exceeded etcd's space quota, so etcd refuses every write until the nodes have "
                    f"compacted its database, which has {int(status['dbSize']) / 1e6:.1f} MB"
                )
        return None

    async def close(self) -> None:
        await self._gateway.aclose()


class _RevisionStore(EtcdStore):
    """Reads this node's replica at one revision, which a linearizable read has shown that it has applied."""

    def __init__(self, store: EtcdStore, snapshot: _Snapshot) -> None:
        self._gateway, self._batcher, self._write_failures = store._gateway, store._batcher, store._write_failures
        self._snapshot = snapshot

    async def open_snapshot(self) -> MetadataStore:
        return self

    async def _call_range(self, request: dict[str, Any]) -> Reply:
        try:
            reply = await super()._call_range(request | {"serializable": True, "revision": self._snapshot.revision})
        except CompactedRevisionError:
            if "revision" in request:  # A later page, which must not differ in its revision from the first.
                raise
            self._snapshot = self._snapshot._replace(revision=(await self._read_current_revision()).revision)
            return await self._call_range(request)
        self._snapshot.check_cluster(reply)
        return reply
