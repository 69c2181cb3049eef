"""Page load times in headless Chromium on three nodes. Run as `python -m benchmarks.administration.dashboard_load`.

The history is synthetic: each of the reports holds a verdict for every site, and no delta stands behind it.
"""

import argparse
import random
import statistics
import tempfile
import time
from pathlib import Path

from msgspec.structs import replace

from coframe.node.dashboard.round_index import INDEX_FILE_NAME, RoundIndex
from coframe.node.runtime import open_runtime
from coframe.node.state.ledger import RESULT_PREFIX, REVISION_PREFIX, STATE_KEY, RoundState, format_numbered_key
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.encoding import encode_message, hash_message
from coframe.protocol.errors import Reason
from coframe.protocol.gate_config import FrameChange, Ratios, RoundMetrics
from coframe.protocol.members import Member, Roster
from coframe.protocol.rounds import Refusal, RoundResult, Verdict
from coframe.protocol.signatures import SigningKey
from coframe.storage.clock import get_unix_time_ms
from tests.administration.browser import log_in, open_browser
from tests.administration.synthetic_reports import build_report, build_verdict
from tests.support.blocking_pool import BlockingPool, start_pool
from tests.support.definitions import create_definition

REPEAT_COUNT = 5


async def write_history(pool: BlockingPool, members: list[Member], round_count: int) -> None:
    generator, refused = random.Random(1), Verdict(Refusal(Reason.AUDIT_FAILED, "a synthetic refusal"))
    async with open_runtime(pool.directory / "pool" / "node-0") as runtime:
        head = runtime.genesis
        roster_data = encode_message(Roster({member.name: member.public_key for member in members}))
        roster = describe_blob(BlobKind.RECORD, 0, roster_data)
        await runtime.blobs.put(roster, roster_data)
        for number in range(1, round_count + 1):
            verdicts = {
                member.name: refused if generator.random() < 0.02 else build_verdict(generator.gauss(0.01, 0.005))
                for member in members
            }
            head = replace(head, number=number, round_number=number, parent_hash=hash_message(head))
            ratios = Ratios(*(generator.randrange(18_000, 20_000) for _ in range(2)))
            frame = FrameChange(generator.randrange(60_000, 62_000), 0, bytes(8192))
            metrics = RoundMetrics(ratios, ratios, ratios, 1, 1, 1 << 16, frame, frame)
            report = build_report(number, verdicts)
            record = replace(report.record, config=head.config, roster=roster)
            data = encode_message(replace(report, record=record, revision=head, metrics=metrics))
            result = RoundResult(number, describe_blob(BlobKind.RECORD, number, data), number, hash_message(head), None)
            await runtime.blobs.put(result.report, data)
            puts = {
                format_numbered_key(REVISION_PREFIX, number): encode_message(head),
                format_numbered_key(RESULT_PREFIX, number): encode_message(result),
            }
            await runtime.metadata.transact(dict.fromkeys(puts), puts)
        state = RoundState("ended", head, record, report.secret, get_unix_time_ms(), False, result)
        expected = {STATE_KEY: await runtime.metadata.get(STATE_KEY)}
        await runtime.metadata.transact(expected, {STATE_KEY: encode_message(state)})


def measure_pages(pool: BlockingPool, site_count: int, round_count: int) -> None:
    members = [Member(f"site-{index:05}", public_key=SigningKey.generate().public_key) for index in range(site_count)]
    pool.call_api(lambda client: client.put_members(members))
    pool.run_coroutine(write_history(pool, members, round_count))
    started_at, path = time.monotonic(), pool.cluster.get_data_directory(0) / INDEX_FILE_NAME
    while RoundIndex(path).list_missing_rounds(round_count):
        time.sleep(1)
    print(f"index: built in {time.monotonic() - started_at:.0f} s, {path.stat().st_size / 1e6:.0f} MB")

    url, token = pool.credentials.identity.node_urls[0], pool.run_command("token").strip()
    script = "const entry = performance.getEntriesByType('navigation')[0]; return [entry.duration, entry.transferSize]"
    with open_browser(pool.directory / "profile") as browser:
        log_in(browser, url, token)
        print(f"first visit, with the login: {browser.execute_script(script)[0]:.0f} ms")
        for page in ("", "/rounds", f"/rounds/{round_count // 2}", "/sites", "/site?name=site-00007"):
            durations = []
            for _ in range(REPEAT_COUNT):
                browser.get("about:blank")
                browser.get(f"{url}/dashboard{page}")
                assert browser.title.endswith("Coframe"), browser.page_source
                duration, size = browser.execute_script(script)
                durations.append(duration)
            median, worst = statistics.median(durations), max(durations)
            print(f"/dashboard{page}: median {median:.0f} ms, worst {worst:.0f} ms, {size / 1000:.0f} kB", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=1000)
    parser.add_argument("--rounds", type=int, default=1000)
    arguments = parser.parse_args()
    definition = create_definition(local_steps=20, quorum=1)
    with tempfile.TemporaryDirectory() as directory, start_pool(Path(directory), definition, node_count=3) as pool:
        measure_pages(pool, arguments.sites, arguments.rounds)


if __name__ == "__main__":
    main()
