"""Counts the blobs that failed openings leave while an administrator enrolls sites without a pause.

Run from the repository's root: ``python -m experiments.unused_rosters``. See journal/bugs/joins-block-openings.md.
"""

import asyncio
import tempfile
import time
from itertools import count
from pathlib import Path

from coframe.protocol.members import Member
from coframe.protocol.signatures import SigningKey
from tests.support.pool import PoolFixture

MEMBER_COUNT = 2000
ENROLLMENT_INTERVAL_S = 0.25
DURATION_S = 20


async def main(directory: Path) -> None:
    async with PoolFixture(directory / "pool", 3) as pool:
        await pool.start_nodes()
        members = (Member(f"site-{index}", public_key=SigningKey.generate().public_key) for index in count())
        await pool.administrator.put_members([next(members) for _ in range(MEMBER_COUNT)])
        blob_directory = pool.cluster.get_data_directory(0) / "blobs/pieces-v1/record/0"
        initial_paths, deadline = set(blob_directory.iterdir()), time.monotonic() + DURATION_S
        await pool.allow_rounds(1)
        while time.monotonic() < deadline:
            await pool.administrator.put_members([next(members)])
            await asyncio.sleep(ENROLLMENT_INTERVAL_S)
        record = (await pool.administrator.get_round(0, 20_000)).record.message
        used_digests = {blob.digest for blob in (record.roster, record.changes) if blob}
        paths = set(blob_directory.iterdir()) - initial_paths
        sizes = [path.stat().st_size for path in paths if path.name.partition("-")[0] not in used_digests]
        print(f"{len(sizes)} unused blobs on node 0, with {sum(sizes)} bytes")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        asyncio.run(main(Path(name)))
