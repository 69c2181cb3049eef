"""The lower bounds of ``burst_s`` for an erasure-coded round, from the output of machine_limits.py."""

import argparse
import json
from pathlib import Path

from coframe.storage.blobs.layout import get_fault_tolerance


def compute_bounds(limits: dict[str, list[int]], uploaded_mb: float) -> dict[str, float]:
    """Return the seconds that each resource needs. The first three are measured with the others idle."""
    node_count = len(limits["disk_mb_s"])
    shard_mb = uploaded_mb / (get_fault_tolerance(node_count) + 1)
    forwarded_mb = shard_mb * (node_count - 1)
    return {
        "disk_s": shard_mb / min(limits["disk_mb_s"]),
        "ingress_s": (uploaded_mb + forwarded_mb) / sum(limits["ingress_mb_s"]),
        "egress_s": forwarded_mb / sum(limits["egress_mb_s"]),
        "duplex_s": uploaded_mb / sum(limits["coded_intake_mb_s"]),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("limits", type=Path, help="the output of machine_limits.py")
    parser.add_argument("summary", type=Path, help="the summary.json of a simulation")
    arguments = parser.parse_args()
    limits, summary = (json.loads(path.read_text()) for path in (arguments.limits, arguments.summary))
    for item in summary["rounds"]:
        uploaded_mb = item["saved_count"] * summary["uploaded_bytes_per_delta"] / 1e6
        figures = compute_bounds(limits, uploaded_mb)
        figures |= {"burst_s": item["burst_s"], "roofline_ratio": item["burst_s"] / max(figures.values())}
        figures["intake_mb_s"] = uploaded_mb / item["upload_s"]
        print(json.dumps({name: round(value, 2) for name, value in figures.items()}))
