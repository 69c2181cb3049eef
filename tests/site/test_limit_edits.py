"""An edit of a running site's limits."""

import asyncio

import pytest

from coframe.site import site_logs
from coframe.site.startup import run_site
from tests.site.mock_pool import wait_until


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="limit-edit-discards-buffer: each edit creates another source"
)
async def test_edit_of_a_limit_keeps_the_buffer(pool, site_directory, monkeypatch):
    def record_source(*arguments, create_source=site_logs.LogSource, **options):
        sources.append(create_source(*arguments, **options))
        return sources[-1]

    sources, settings_path = [], site_directory / "site.toml"
    monkeypatch.setattr(site_logs, "LogSource", record_source)
    agent = asyncio.create_task(run_site(site_directory, round_count=2))
    for number in (1, 2):
        if number == 2:
            settings_path.write_text(f"max_submissions_per_day = 50\n{settings_path.read_text()}")
        pool.open_round()
        await wait_until(lambda number=number: pool.is_audited(number) or agent.done())
        pool.end_round()
    await agent
    assert len(sources) == 1
