"""Each API worker confirms a barrier once its copy of the members has every change from before that barrier."""

from collections import defaultdict

from coframe.concurrency.retries import RetryPolicy, retry_operation
from coframe.concurrency.timing import HEARTBEAT_INTERVAL_S
from coframe.node.settings import NodeSettings
from coframe.node.state.membership import Membership
from coframe.protocol.encoding import Count, Message, decode_message, encode_message
from coframe.protocol.errors import CoframeError
from coframe.storage.metadata import MetadataStore

BARRIER_KEY = "member_barriers/number"
CONFIRMATION_PREFIX = "member_barriers/workers/"  # By node index and worker index.
RETRY_POLICY = RetryPolicy(HEARTBEAT_INTERVAL_S)


class _Confirmation(Message, frozen=True):
    number: Count
    node_index: Count
    worker_count: Count  # Of that node.


async def create_barrier(metadata: MetadataStore) -> int:
    while True:
        number = decode_message((value := await metadata.get(BARRIER_KEY)) or b"0", int) + 1
        if await metadata.transact({BARRIER_KEY: value}, {BARRIER_KEY: encode_message(number)}):
            return number


async def list_unconfirmed_nodes(metadata: MetadataStore, number: int, node_count: int) -> tuple[int, ...]:
    worker_counts = defaultdict[int, list[int]](list)
    for value in (await metadata.get_prefix(CONFIRMATION_PREFIX)).values():
        if (confirmation := decode_message(value, _Confirmation)).number >= number:
            worker_counts[confirmation.node_index].append(confirmation.worker_count)
    return tuple(i for i in range(node_count) if len(worker_counts[i]) < max(worker_counts[i], default=1))


async def confirm_barriers(
    metadata: MetadataStore, membership: Membership, settings: NodeSettings, worker_index: int
) -> None:
    key = f"{CONFIRMATION_PREFIX}{settings.node_index}/{worker_index}"

    async def confirm_barrier() -> None:
        number = decode_message(await metadata.get(BARRIER_KEY) or b"0", int)
        value = encode_message(_Confirmation(number, settings.node_index, settings.api_worker_count))
        while (stored := await metadata.get(key)) != value:
            await membership.wait_for_stored_members()
            await metadata.transact({key: stored}, {key: value})

    async for _, records in metadata.watch(BARRIER_KEY):
        if records.get(BARRIER_KEY) is not None:
            await retry_operation(confirm_barrier, RETRY_POLICY, (CoframeError, OSError))
