"""One etcd member without a node."""

from collections.abc import AsyncIterator
from contextlib import aclosing, asynccontextmanager
from pathlib import Path

from coframe.node.etcd.process import Options, run_etcd
from coframe.node.etcd.quorum import wait_for_quorum
from coframe.storage.metadata.gateway import EtcdGateway


@asynccontextmanager
async def run_standalone_etcd(directory: Path, options: Options) -> AsyncIterator[EtcdGateway]:
    directory.mkdir()
    addresses = {
        "listen-client-urls": "unix://client:0",
        "advertise-client-urls": "unix://client:0",
        "listen-peer-urls": "unix://peer:0",
        "heartbeat-interval": 10,
        "election-timeout": 50,
    }
    async with (
        run_etcd("etcd", addresses | options, directory) as process,
        aclosing(EtcdGateway.connect_socket(directory / "client:0")) as gateway,
    ):
        await process.run_while_alive(wait_for_quorum(gateway))
        yield gateway
