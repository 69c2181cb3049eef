"""The overhead that a coordinator of infinite speed would have had, from the history of a simulation.

The times of the receipts, and the time that each site took to compute its answers or to pause, are taken as measured.
"""

import argparse
import math
from collections import defaultdict
from itertools import pairwise
from pathlib import Path

from coframe.client.link import BURST_DURATION_S
from coframe.testbed.history import RequestEnded, RunStarted, read_history
from coframe.testbed.population import SiteProfile, draw_population
from coframe.testbed.summary import HOLDER_FRACTION, compute_quantile


def compute_transfer_s(byte_count: int, mbit_s: float | None) -> float:
    """An idle simulated link passes BURST_DURATION_S of bytes at once."""
    return max(0.0, byte_count * 8e-6 / (mbit_s or math.inf) - BURST_DURATION_S)


def compute_audit_times(site: SiteProfile, requests: list[RequestEnded]) -> tuple[float, float] | None:
    """Return when the site got its receipt, and how long its own link, computation and pauses made the audit take."""
    saved_index = next((index for index, item in enumerate(requests) if b'"receipt":{' in bytes(item.reply)), None)
    answers = {item.target: item for item in requests if "/answers/" in item.target and item.status == 200}
    if saved_index is None or not answers:
        return None
    audit = requests[saved_index : max(map(requests.index, answers.values())) + 1]
    own_s = sum(
        max(0.0, later.started_s - earlier.time_s) for earlier, later in pairwise(audit) if earlier.status == 200
    )
    for answer in answers.values():
        own_s += compute_transfer_s(answer.sent_bytes, site.uplink_mbit_s) + site.round_trip_ms / 1000
    return audit[0].time_s, own_s - site.round_trip_ms / 2000  # The verdict does not wait for the last reply.


def compute_overhead_floor(history_path: Path) -> float:
    """For the last round: the audits that outlast the last receipt, then the download that 95% of the sites need."""
    events = list(read_history(history_path))
    start = next(event for event in events if isinstance(event, RunStarted))
    round_number = start.first_round + start.workload.run.round_count - 1
    submissions, update_size = defaultdict(list), 0
    for event in sorted((event for event in events if isinstance(event, RequestEnded)), key=lambda event: event.time_s):
        if event.target.startswith(f"/v1/rounds/{round_number}/") and "/outcome" not in event.target:
            submissions[event.client].append(event)
        elif event.target.startswith(f"/v1/blobs/revision/{round_number}/"):
            update_size = min(update_size or math.inf, int(event.target.rsplit("/", 1)[1]))
    sites = draw_population(start.workload)
    audits = [times for site in sites if (times := compute_audit_times(site, submissions[site.name]))]
    # An ideal coordinator would send the update unasked, so a download costs half of a round trip.
    downloads = (compute_transfer_s(update_size, site.downlink_mbit_s) + site.round_trip_ms / 2000 for site in sites)
    audit_s = max(saved_s + own_s for saved_s, own_s in audits) - max(saved_s for saved_s, _ in audits)
    return audit_s + compute_quantile(downloads, HOLDER_FRACTION)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path, help="the history.jsonl of a simulation")
    print(f"{compute_overhead_floor(parser.parse_args().history):.2f} s")
