"""An edit of a running site's limits."""

import asyncio

import pytest
from structlog.testing import capture_logs

from coframe.site import site_logs
from coframe.site.startup import run_site
from coframe.site.state import read_history
from tests.site.mock_pool import wait_until


async def run_rounds_around_an_edit(pool, directory, old, new):
    def is_round_decided(number):
        return (
            pool.is_audited(number) or agent.done() or any(item["event"] == "no delta was completed" for item in logs)
        )

    agent, path = asyncio.create_task(run_site(directory, round_count=2)), directory / "site.toml"
    with capture_logs() as logs:
        for number in (1, 2):
            if number == 2:
                path.write_text(path.read_text().replace(old, new))
            pool.open_round()
            await wait_until(lambda number=number: is_round_decided(number))
            pool.end_round(is_published=pool.is_audited(number))
        await agent
    return read_history(directory).entries[-1]


@pytest.mark.parametrize(
    ("old", "new", "source_count"),
    [
        ("data =", "max_submissions_per_day = 50\ndata =", 1),
        ("count = 0", "count = 100", 1),
        ("data =", "max_submissions_per_day = 50\nthread_count = 2\ndata =", 2),
    ],
)
async def test_edit_of_a_limit_keeps_the_buffer(pool, site_directory, monkeypatch, old, new, source_count):
    def record_source(*arguments, create_source=site_logs.LogSource, **options):
        sources.append(create_source(*arguments, **options))
        return sources[-1]

    sources = []
    monkeypatch.setattr(site_logs, "LogSource", record_source)
    assert (await run_rounds_around_an_edit(pool, site_directory, old, new)).receipt is not None
    assert len(sources) == source_count


async def test_kept_buffer_follows_the_edited_limit(pool, site_directory):
    entry = await run_rounds_around_an_edit(pool, site_directory, "count = 0", "count = 10000")
    assert entry.receipt is None and "expected at least 10,000" in entry.error_message
