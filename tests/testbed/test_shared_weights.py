import asyncio
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from coframe.aggregation.huffman_update import HuffmanCodec
from coframe.aggregation.update import OuterStep
from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob
from coframe.protocol.errors import IntegrityError
from coframe.testbed.shared_weights import SharedWeightsFile, SharedWeightsStore

CODEC = HuffmanCodec()


class Chain:
    """Three revisions, and a pool that serves them and records each download."""

    def __init__(self, directory: Path) -> None:
        generator, self.downloads, self._contents = np.random.default_rng(1), [], {}
        self.weights, self.updates = [generator.integers(-9999, 9999, 1024, np.int32)], []
        for _ in range(2):
            sums = generator.integers(-9999, 9999, 1024, np.int32)
            update = bytes(CODEC.encode_part(sums, self.weights[-1], OuterStep(1 << 24, 0)))
            self.updates.append(self._store_blob(update))
            self.weights.append(CODEC.apply_update(self.weights[-1], update))
        self.revisions = [self._store_blob(weights.tobytes()) for weights in self.weights]
        self.pool = SimpleNamespace(download_chunks=self._download_chunks, download_file=self._download_file)
        self.sites = []
        for name in "abc":
            (directory / name).mkdir()
            self.sites.append(SharedWeightsFile(directory / name, SharedWeightsStore(directory, 1)))

    def _store_blob(self, content: bytes) -> BlobRef:
        self._contents[blob := describe_blob(BlobKind.REVISION, 0, content)] = content
        return blob

    async def _download_blob(self, blob: BlobRef) -> bytes:
        self.downloads.append(blob)
        await asyncio.sleep(0)
        return self._contents[blob]

    async def _download_chunks(self, blob: BlobRef, write_chunk, is_update: bool) -> None:
        write_chunk(0, await self._download_blob(blob))

    async def _download_file(self, blob: BlobRef, path: Path) -> None:
        path.write_bytes(await self._download_blob(blob))

    async def download_genesis(self) -> None:
        await asyncio.gather(*(site.download_weights(self.pool, self.revisions[0]) for site in self.sites))

    async def advance_sites(self, index: int, sites: list[SharedWeightsFile]) -> None:
        arguments = self.pool, CODEC, self.updates[index], self.revisions[index + 1]
        await asyncio.gather(*(site.download_update(*arguments) for site in sites))


async def test_every_site_downloads_each_update_and_all_share_one_file(tmp_path: Path) -> None:
    chain = Chain(tmp_path)
    await chain.download_genesis()
    for index in range(2):
        await chain.advance_sites(index, chain.sites)
    assert chain.downloads == [chain.revisions[0], *[chain.updates[0]] * 3, *[chain.updates[1]] * 3]
    assert len({path.stat().st_ino for path in tmp_path.glob("*/weights.bin")}) == 1
    assert all(np.array_equal(site.get_weights(), chain.weights[2]) for site in chain.sites)
    assert not (tmp_path / f"{chain.revisions[0].digest}.weights").exists()


async def test_a_site_that_is_behind_keeps_its_revision(tmp_path: Path) -> None:
    chain = Chain(tmp_path)
    await chain.download_genesis()
    for index in range(2):
        await chain.advance_sites(index, chain.sites[1:])
    chain.sites[0].verify_content()
    assert np.array_equal(chain.sites[0].get_weights(), chain.weights[0])


async def test_an_update_that_gives_other_weights_is_not_shared(tmp_path: Path) -> None:
    chain = Chain(tmp_path)
    await chain.download_genesis()
    with pytest.raises(IntegrityError, match="the updated weights have hash"):
        await chain.sites[0].download_update(chain.pool, CODEC, chain.updates[1], chain.revisions[1])
    await chain.advance_sites(0, chain.sites)
    assert np.array_equal(chain.sites[0].get_weights(), chain.weights[1])
