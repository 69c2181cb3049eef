"""Prints the longest stall of an API worker's event loop during each large request, in a pool of 4,000 sites.

Run it from the checkout's root: python -m benchmarks.api_stalls
"""

import asyncio
import gc
import http.client
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from msgspec.structs import replace

from coframe.node.api import recovery_routes
from coframe.node.api.member_routes import MAX_MEMBER_LIST_SIZE
from coframe.node.recovery.mode import AwaitingWitnesses
from coframe.protocol.encoding import encode_message, hash_message
from coframe.protocol.members import Member
from coframe.protocol.pool_log import MAX_SEGMENT_SIZE, LogHead, LogSegment, RecoveryNeeds, WitnessReport
from coframe.protocol.round_copies import (
    LENGTH_SIZE,
    MAX_SEALED_ROUND_SIZE,
    RECOVERY_ROUNDS_PATH,
    SealedRound,
    encode_copy,
)
from coframe.protocol.signatures import Signer, SigningKey, merge_signatures
from coframe.protocol.trust import MAX_CHAIN_SIZE
from tests.support.api_node import ApiNode, enter_state, start_api_node

SITE_COUNT = 4000
TICK_S = 0.001
Request = tuple[str, str, str, bytes]  # A description, the method, the target and the body.


async def measure_stall(
    node: ApiNode, description: str, method: str, target: str, body: bytes, key: SigningKey | None = None
) -> None:
    """A stall is a tick's wall time, or the process's CPU time if that is less: other processes must not count."""
    headers = {"Authorization": node.sign_request(key or node.administrator_key, method, target, body)}

    def send_request() -> int:
        connection = http.client.HTTPConnection(node.client.host, node.client.port or 0)
        connection.request(method, target, body, headers)
        with connection.getresponse() as response:
            response.read()
            return response.status

    request, stall_s = asyncio.create_task(asyncio.to_thread(send_request)), 0.0
    while not request.done():
        wall_s, cpu_s = time.monotonic(), time.process_time()
        await asyncio.sleep(TICK_S)
        stall_s = max(stall_s, min(time.monotonic() - wall_s, time.process_time() - cpu_s))
    print(f"| `{method} {target}` | {description} | {request.result()} | {1000 * stall_s:.0f} |", flush=True)


def list_serving_requests(node: ApiNode) -> Iterator[Request]:
    sites = [Member(f"site-{index}", public_key=f"{index:064x}") for index in range(SITE_COUNT)]
    yield "All sites", "PUT", "/v1/admin/members", encode_message(sites)
    for path in ("admin/members", "admin/backup-state", "admin/events", "status", "status/members", "next-round"):
        yield "", "GET", f"/v1/{path}", b""
    yield "The whole log", "POST", "/v1/log/sync", encode_message(WitnessReport(None, None))
    for path in ("revocations", "reinstatements"):
        yield "All sites", "POST", f"/v1/admin/{path}", encode_message([site.name for site in sites])
    yield "16 MiB of spaces", "PUT", "/v1/admin/members", b'[{"version":'.ljust(MAX_MEMBER_LIST_SIZE)
    yield "3 MiB of spaces", "PUT", "/v1/trust", b'{"version":'.ljust(MAX_CHAIN_SIZE)
    chain = node.context.runtime.keys.trust_root.chain
    assert chain is not None
    root = replace(chain.roots[0], message=replace(chain.root, number=2, keys=chain.root.keys * 18_000))
    yield "3 MiB of root keys", "PUT", "/v1/trust", encode_message(replace(chain, roots=(*chain.roots, root)))


async def build_recovery_requests(node: ApiNode) -> list[Request]:
    log, signer, genesis = node.context.ledger.log, node.context.runtime.keys.signer, node.context.runtime.genesis
    entries = list(await log.read_entries(log.state.tail))
    while len(entries) < 12_000:  # Of the smallest padded size, up to the limit of a body.
        previous = entries[-1]
        entry = replace(previous, index=previous.index + 1, previous_hash=hash_message(previous))
        entries.append(replace(entry, is_snapshot=False, ciphertext=bytes(3072)))
    head = signer.sign_message(LogHead(node.pool_id, entry.epoch, entry.index, hash_message(entries[-1]), 0))
    signers = [signer, *(Signer(SigningKey.generate()) for _ in range(17))]
    headers = [replace(genesis, number=number) for number in range(1, 1001)]
    signed_headers = [merge_signatures([item.sign_message(header) for item in signers]) for header in headers]
    suffix = b'],"head":' + encode_message(head) + b"}"
    prefixes = b'{"entries":[' + b'{"ciphertext":' * ((MAX_SEGMENT_SIZE - 20_000) // 14)
    return [
        ("1,000 headers with 18 signatures each", "POST", "/v1/recovery/revisions", encode_message(signed_headers)),
        ("64 MiB of spaces", "POST", "/v1/log/entries", b'{"version":'.ljust(MAX_SEGMENT_SIZE)),
        ("A signed head after 64 MiB of no entry", "POST", "/v1/log/entries", prefixes + suffix),
        ("A valid log of 12,000 entries", "POST", "/v1/log/entries", encode_message(LogSegment(head, tuple(entries)))),
    ]


def list_copy_uploads() -> Iterator[Request]:
    size, target = MAX_SEALED_ROUND_SIZE, f"{RECOVERY_ROUNDS_PATH}/1"
    yield "48 MiB of ciphertext", "PUT", target, encode_copy(SealedRound(1, bytes(size * 3 // 4 - 100), None), b"")
    for description, content in (
        ("spaces", b'{"ciphertext":'.ljust(size)),
        ("escapes", b'{"ciphertext":"' + b"\\n" * (size // 2)),
    ):
        yield f"64 MiB of {description}", "PUT", target, len(content).to_bytes(LENGTH_SIZE, "big") + content


async def measure_requests(directory: Path) -> None:
    recovery_routes.FAILOVER_S = 0  # type: ignore[attr-defined]  # No core worker installs the uploaded log.
    async with start_api_node(directory) as node:
        gc.freeze()  # As a worker does.
        print("| Request | Body | Status | Longest stall, ms |\n|---|---|---|---|")
        for request in list(list_serving_requests(node)):
            await measure_stall(node, *request)
        site_key = await node.enroll_member("uploader")
        await enter_state(node, "recovering")
        mode = node.context.ledger.log.state.mode
        assert isinstance(mode, AwaitingWitnesses)
        await node.update_log_state(
            mode=replace(mode, plan=replace(mode.plan, needs=RecoveryNeeds(1, ()), missing_round=1))
        )
        for request in list(list_copy_uploads()):
            await measure_stall(node, *request, site_key)
        for request in await build_recovery_requests(node):
            await measure_stall(node, *request)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        asyncio.run(measure_requests(Path(temporary_directory) / "pool"))
