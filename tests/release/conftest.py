import pytest

from tests.release.upgraded_pool import open_archive


@pytest.fixture
async def pool(request, tmp_path):
    """The archive that the test names, or else that of release 0.1.0."""
    async with open_archive(getattr(request, "param", "v1"), tmp_path) as pool:
        yield pool
