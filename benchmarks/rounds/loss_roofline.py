"""The least ``overhead_s`` and bytes that a workload's links allow, healthy and after each region's loss.

Nodes and disks are infinitely fast. The overhead begins at the last receipt, so it includes that site's audit. Each
result is a pair: for the site with the median audit, and for the slowest.
"""

import argparse
import json
import math
from pathlib import Path

from benchmarks.rounds.region_roofline import compute_transfer_s
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.testbed.population import SiteProfile, draw_population
from coframe.testbed.summary import HOLDER_FRACTION, compute_quantile
from coframe.testbed.workload import Link, Workload, load_workload


def get_link(workload: Workload, first: str, second: str) -> Link:
    return next((link for link in workload.links if {*link.between} == {first, second}), Link(between=(first, second)))


def list_node_regions(workload: Workload, lost_region: str | None) -> list[str]:
    return [region for region in workload.pool.list_regions() if region != lost_region]


def compute_commit_s(workload: Workload, lost_region: str | None, region: str) -> float:
    """Return the round trip from ``region`` to a majority of the nodes."""
    links = [get_link(workload, region, other) for other in list_node_regions(workload, lost_region)]
    return sorted(link.round_trip_ms / 1000 for link in links)[workload.pool.node_count // 2]


def compute_least_commit_s(workload: Workload, lost_region: str | None) -> float:
    return min(compute_commit_s(workload, lost_region, region) for region in list_node_regions(workload, lost_region))


def compute_exchange_s(workload: Workload, lost_region: str | None, site: SiteProfile) -> float:
    """Return the latency of one request of ``site`` that a majority must store."""
    commit_s = max(compute_least_commit_s(workload, lost_region), compute_commit_s(workload, lost_region, site.region))
    return site.round_trip_ms / 1000 + commit_s


def compute_roofline(workload: Workload, lost_region: str | None, arguments: argparse.Namespace) -> dict[str, object]:
    sites, node_regions = draw_population(workload), list_node_regions(workload, lost_region)
    commit_s = compute_least_commit_s(workload, lost_region)
    audits_s = [
        compute_transfer_s(arguments.answer_bytes, site.uplink_mbit_s)
        + EXCHANGE_COUNT * compute_exchange_s(workload, lost_region, site)
        for site in sites
    ]
    publication_s = 2 * commit_s  # The last verdict's second signature and its commit, then those of the result.
    download_bytes = HOLDER_FRACTION * arguments.update_bytes
    egress_mbit_s = sum(
        get_link(workload, lost_region or "", region).mbit_s or math.inf for region in set(node_regions)
    )
    download_s = max(
        compute_quantile(
            (compute_transfer_s(arguments.update_bytes, site.downlink_mbit_s) for site in sites), HOLDER_FRACTION
        ),
        compute_transfer_s(len(sites) * download_bytes, len(node_regions) * arguments.node_mbit_s),
        compute_transfer_s(sum(site.region == lost_region for site in sites) * download_bytes, egress_mbit_s),
    )
    audit_range_s = [compute_quantile(audits_s, fraction) for fraction in (0.5, 1)]
    return {
        "lost_region": lost_region,
        "audit_s": [round(value, 1) for value in audit_range_s],
        "publication_s": round(publication_s, 2),
        "download_s": round(download_s, 1),
        "overhead_s": [round(value + publication_s + download_s, 1) for value in audit_range_s],
        "cross_region_bytes": len(sites) * (arguments.payload_bytes + arguments.answer_bytes),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", type=Path, help="a workload with [[link]]")
    parser.add_argument("--payload-bytes", type=int, default=4_700_000, help="the defaults are `full` at 500 steps")
    parser.add_argument("--answer-bytes", type=int, default=2_600_000)
    parser.add_argument("--update-bytes", type=int, default=5_500_000)
    parser.add_argument("--node-mbit-s", type=float, default=2500)
    parsed = parser.parse_args()
    loaded = load_workload(parsed.workload)
    for region_name in (None, *sorted(set(loaded.pool.list_regions()))):
        print(json.dumps(compute_roofline(loaded, region_name, parsed)))
