"""The shortest burst round that a workload's links allow, with infinitely fast nodes and disks and no fault."""

import argparse
import json
import math
from pathlib import Path

from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.testbed.population import draw_population
from coframe.testbed.summary import HOLDER_FRACTION, compute_quantile
from coframe.testbed.workload import Link, Workload, load_workload

DURABLE_STEP_COUNT = 1 + EXCHANGE_COUNT  # The payload with its commitment, and each answer.


def compute_transfer_s(byte_count: float, mbit_s: float | None) -> float:
    return byte_count * 8e-6 / (mbit_s or math.inf)


def compute_roofline(workload: Workload, uploaded_bytes: int, update_bytes: int) -> dict[str, float]:
    """``uploaded_bytes`` is that of one delta with its answers."""
    node_regions, sites = workload.pool.list_regions(), draw_population(workload)
    regions, links = set(node_regions), {frozenset(link.between): link for link in workload.links}

    def get_link(first: str, second: str) -> Link:
        return links.get(frozenset((first, second)), Link(between=(first, second)))

    def compute_majority_round_trip_s(region: str) -> float:
        return sorted(get_link(region, other).round_trip_ms for other in node_regions)[len(node_regions) // 2] / 1000

    def compute_egress_s(region: str) -> float:
        """A delta survives its region only once all of its bytes have left it."""
        mbit_s = sum(get_link(region, other).mbit_s or math.inf for other in regions - {region})
        return compute_transfer_s(uploaded_bytes * sum(site.region == region for site in sites), mbit_s)

    audits_s = max(
        max(compute_egress_s(site.region), compute_transfer_s(uploaded_bytes, site.uplink_mbit_s))
        + DURABLE_STEP_COUNT * (site.round_trip_ms / 1000 + compute_majority_round_trip_s(site.region))
        for site in sites
    )
    # The leader asks a second region for its signature, and commits.
    leader = min(sorted(regions), key=compute_majority_round_trip_s)
    publish_s = 2 * compute_majority_round_trip_s(leader)
    downloads_s = [
        (get_link(leader, site.region).round_trip_ms + site.round_trip_ms) / 2000
        + compute_transfer_s(update_bytes, site.downlink_mbit_s)
        for site in sites
    ]
    figures = {
        "publish_s": publish_s,
        "overhead_s": publish_s + compute_quantile(downloads_s, HOLDER_FRACTION),
        "burst_s": audits_s + publish_s,
        "round_s": audits_s + publish_s + max(downloads_s),
        "cross_region_bytes": len(sites) * uploaded_bytes + max(0, len(regions) - 2) * update_bytes,
    }
    return {name: round(value, 2) for name, value in figures.items()}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path, help="a workload with [[link]]")
    parser.add_argument("--uploaded-bytes", type=int, default=7_400_000, help="of a delta (default: `full`, 500 steps)")
    parser.add_argument("--update-bytes", type=int, default=6_000_000)
    arguments = parser.parse_args()
    print(
        json.dumps(
            compute_roofline(load_workload(arguments.workload), arguments.uploaded_bytes, arguments.update_bytes)
        )
    )
