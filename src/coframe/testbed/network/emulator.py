"""The process that carries the traffic, so that the runner's work adds no delay to it.

Its first line of input is an ``EmulatorSpec``. Each further line has new ``Conditions``, or is null to request the
count of bytes between regions. It exits when its input closes.
"""

import asyncio
import sys

import msgspec

from coframe.concurrency.processes import raise_open_file_limit
from coframe.protocol.nodes import NodeAddress
from coframe.testbed.network.links import Conditions
from coframe.testbed.network.relay import NodeRelays
from coframe.testbed.network.router import PacketRouter


class EmulatorSpec(msgspec.Struct, frozen=True):
    addresses: tuple[NodeAddress, ...]
    regions: tuple[str, ...]
    relays_api: bool
    devices: list[int]  # Inherited TUN descriptors, by namespace. Without any, relays carry the traffic.
    seed: int


async def run_emulator() -> None:
    commands = asyncio.StreamReader()
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(commands), sys.stdin)
    spec = msgspec.json.decode(await commands.readline(), type=EmulatorSpec)
    network = (
        PacketRouter(spec.addresses, spec.regions, spec.devices, spec.seed)
        if spec.devices
        else NodeRelays(spec.addresses, spec.regions, spec.relays_api)
    )
    async with network.serve():
        async for line in commands:
            if (conditions := msgspec.json.decode(line, type=Conditions | None)) is None:
                print(network.links.count_bytes(), flush=True)
            else:
                network.apply_conditions(conditions)


if __name__ == "__main__":
    raise_open_file_limit()
    asyncio.run(run_emulator())
