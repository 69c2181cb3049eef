"""Prints the Markdown tables of a traced run: ``python -m benchmarks.rounds.time_split.report WORKLOAD DIRECTORY``."""

import argparse
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from itertools import combinations
from pathlib import Path
from statistics import fmean

from benchmarks.rounds.loss_roofline import compute_exchange_s, compute_roofline
from benchmarks.rounds.region_roofline import compute_transfer_s
from benchmarks.rounds.time_split.records import Interval, Run, is_within, split_interval
from benchmarks.rounds.time_split.site_rounds import SiteRound, collect_site_rounds, get_endpoint
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.testbed.summary import HOLDER_FRACTION, compute_quantile

NODE_MBIT_S = 2500
REQUEST_LAYERS = {
    "The site's bytes": ("read_body",),
    "An upload permit": ("permit",),
    "Peers' copies": ("peer_write",),
    "etcd": ("etcd_write", "etcd_read"),
    "Own disk": ("disk", "bulk_write"),
    "Hashing, coding": ("compute",),
}
EVALUATION_LAYERS = {"Computing": ("verify",), "Reading blobs": ("read_blobs",)}


def print_table(title: str, header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print(f"\n### {title}\n\n| {' | '.join(header)} |\n|{'---|' * len(header)}")
    for row in rows:
        print(f"| {' | '.join(f'{cell:.2f}' if isinstance(cell, float) else str(cell) for cell in row)} |")


def list_quantiles(values: Iterable[float | None], *fractions: float, origin_s: float = 0.0) -> list[float]:
    known = [value - origin_s for value in values if value is not None]
    return [compute_quantile(known, fraction) for fraction in fractions]


class RoundReport:
    def __init__(self, run: Run, number: int) -> None:
        self.run, self.summary, observed = run, run.summary["rounds"][number - 1], run.observations.rounds[number]
        self.opened_s, self.deadline_s = observed.opened_s, observed.deadline_s
        self.window = self.opened_s - 0.5, run.observations.rounds[number + 1].opened_s - 0.5
        self.sites = collect_site_rounds(run, number, self.window)
        self.answered = sorted((site for site in self.sites if site.get_end_s("audit")), key=self._get_answer_s)
        self.most_answered_s, self.last_answer_s = list_quantiles(map(self._get_answer_s, self.answered), 0.9, 1)
        (self.most_held_s,) = list_quantiles(observed.held_s.values(), HOLDER_FRACTION)
        self.closed_s = self.most_held_s - self.summary["overhead_s"]
        self.upload_window = min(site.get_start_s("submit") for site in self.answered), self.most_answered_s
        self.download_window = min(site.get_start_s("download") or math.inf for site in self.sites), self.most_held_s
        self.lost_region = next((fault.region for fault in run.workload.fault if fault.round == number), None)

    @staticmethod
    def _get_answer_s(site: SiteRound) -> float:
        return site.get_end_s("audit")

    def print_limits(self) -> None:
        """Nodes and disks are infinitely fast. Each site trains and proves as fast as the round's fastest did."""
        workload, sites = self.run.workload, self.answered
        requests = [item for site in sites for item in site.requests if item.status == 200]
        update_sizes = (int(item.target.rpartition("/")[2]) for item in requests if "/revision/" in item.target)
        update_bytes = compute_quantile(update_sizes, 0.5)
        sizes = argparse.Namespace(payload_bytes=0, answer_bytes=0, update_bytes=update_bytes, node_mbit_s=NODE_MBIT_S)
        roofline = compute_roofline(workload, self.lost_region, sizes)
        training_s, proving_s = (min(site.get_duration_s(name) for site in sites) for name in ("train", "prove"))

        def compute_audit_s(site: SiteRound) -> float:
            sizes = {item.target.partition("?")[0]: 0 for item in site.requests if get_endpoint(item) == "answers"}
            for item in site.requests:
                if (path := item.target.partition("?")[0]) in sizes:
                    sizes[path] = max(sizes[path], item.sent_bytes)
            pause_s = sum(span.duration_s for span in site.spans["pause"] if span.end_s > site.receipt_s)
            exchanges_s = EXCHANGE_COUNT * compute_exchange_s(workload, self.lost_region, site.profile)
            return (
                pause_s + proving_s + exchanges_s + compute_transfer_s(sum(sizes.values()), site.profile.uplink_mbit_s)
            )

        def compute_answer_s(site: SiteRound) -> float:
            delay_s = site.get_start_s("submit") - site.get_end_s("prepare")
            delay_s += sum(span.duration_s for span in site.spans["pause"] if span.end_s <= site.receipt_s)
            upload_s = compute_transfer_s(self.run.summary["payload_bytes"], site.profile.uplink_mbit_s)
            exchange_s = compute_exchange_s(workload, self.lost_region, site.profile)
            return training_s + delay_s + upload_s + exchange_s + compute_audit_s(site)

        audit_s = max(0, max(site.receipt_s + compute_audit_s(site) for site in sites) - self.closed_s)
        closing_s, answer_s = roofline["publication_s"] + roofline["download_s"], max(map(compute_answer_s, sites))
        audited_s = max(self.last_answer_s, self.closed_s)
        rows = [
            ("Opening to the last answer", self.last_answer_s - self.opened_s, answer_s),
            ("Opening until 95% hold the revision", self.most_held_s - self.opened_s, answer_s + closing_s),
            ("`overhead_s`", self.summary["overhead_s"], audit_s + closing_s),
            ("Last answer or close until 95% hold the revision", self.most_held_s - audited_s, closing_s),
        ]
        print_table("Limits", ("Seconds", "Measured", "Limit", "Ratio"), ((*row, row[1] / row[2]) for row in rows))
        print(
            f"\nTraining {training_s:.1f} s, proving {proving_s:.2f} s, audit after the close {audit_s:.1f} s, "
            f"publication {roofline['publication_s']} s, download of {update_bytes} bytes {roofline['download_s']} s."
        )

    def print_phases(self) -> None:
        times, rows = [site.list_phase_times_s() for site in self.sites], []
        for phase in times[0]:
            values = [item[phase] for item in times if item[phase] is not None]
            half_s, most_s, last_s = list_quantiles(values, 0.5, 0.9, 1, origin_s=self.opened_s)
            rows.append((phase, len(values), half_s, most_s, last_s, last_s - most_s))
        print_table("Phases, s after the opening", ("Phase", "Sites", "50%", "90%", "Last", "Tail"), rows)

    def print_requests(self) -> None:
        durations_s, failure_counts = defaultdict(list), Counter()
        for item in (item for site in self.sites for item in site.requests):
            name = get_endpoint(item)
            name += f" {item.target.partition('?')[0][-1]}" if name == "answers" else ""
            if item.status not in (200, 204, 206):
                failure_counts[name] += "Interrupted" not in (item.error or "")
            elif name not in ("round", "outcome"):
                durations_s[name].append(item.time_s - item.started_s)
                if item.method == "PUT" and item.sent_s:
                    durations_s[f"{name}, from its last byte"].append(item.time_s - item.sent_s)
        probes = self.run.list_spans(["probe"], (self.opened_s, self.most_held_s))
        durations_s["probe"] = [span.duration_s for span in probes]
        rows = (
            (name, len(values), failure_counts[name], *list_quantiles(values, 0.5, 0.99, 1))
            for name, values in sorted(durations_s.items())
        )
        print_table("Requests, s", ("Request", "Count", "Failed", "Median", "99%", "Slowest"), rows)

    def print_site_split(self) -> None:
        splits = [site.split_time((self.opened_s, self.most_answered_s), math.inf) for site in self.sites]
        means_s = {name: fmean(split[name] for split in splits) for name in splits[0]}
        rows = ((name, value, f"{value / sum(means_s.values()):.1%}") for name, value in means_s.items())
        print_table("The mean site, until 90% have answered", ("Activity", "Seconds", "Share"), rows)

    def print_node_load(self, title: str, window: Interval) -> None:
        rows, roles = [], ("api_worker", "core_worker", "etcd", "maintenance_worker")
        for node in self.run.nodes:
            cores = [node.get_rate(name, window) for name in roles]
            cores += [node.get_rate("busy_s", window) - sum(cores)]
            cores += [node.get_rate(name, window) for name in ("steal_s", "idle_s")]
            links = [
                f"{node.get_rate(name, window) * 8e-6:.0f}, {node.get_peak_rate(name, window) * 8e-6:.0f}"
                for name in ("received_bytes", "sent_bytes")
            ]
            disk = f"{node.get_rate('disk_busy_s', window):.0%}, {node.get_rate('written_bytes', window) / 1e6:.0f}"
            rows.append((node.name, *cores, node.get_peak_rate("busy_s", window), *links, disk))
        header = (
            "Node",
            *roles,
            "Other",
            "Stolen",
            "Idle",
            "Peak busy",
            "In, Mbit/s: mean, peak",
            "Out",
            "Disk busy, MB/s",
        )
        print_table(f"The nodes' cores {title} ({window[1] - window[0]:.1f} s)", header, rows)
        cells = []
        for first, second in combinations(range(len(self.run.nodes)), 2):
            half_s, last_s = list_quantiles(self.run.nodes[first].list_round_trips_s(second, window), 0.5, 1)
            cells.append(f"{first}-{second}: {half_s * 1000:.0f}, {last_s * 1000:.0f}")
        print(f"\nRound trips between nodes in ms, median and highest: {'; '.join(cells)}")

    def print_node_waits(self) -> None:
        for names, layers in (
            (("commitment", "payload", "answer"), REQUEST_LAYERS),
            (("gates", "evaluation"), EVALUATION_LAYERS),
        ):
            splits = defaultdict(list)
            for span in self.run.list_spans(names, self.upload_window):
                intervals = {title: span.list_intervals(*members) for title, members in layers.items()}
                name = f"answer {span.tag[1]}" if span.name == "answer" else span.name
                splits[name].append(split_interval((span.start_s, span.end_s), intervals, "Rest"))
            rows = (
                (name, len(items), *(f"{1000 * fmean(item[title] for item in items):.0f}" for title in items[0]))
                for name, items in sorted(splits.items())
            )
            print_table("Inside the nodes until 90% have answered, mean ms", ("Work", "Count", *layers, "Rest"), rows)

    def print_closing(self) -> None:
        origin_s = max(self.last_answer_s, self.closed_s)
        window, rows = (origin_s - 1.5, self.most_held_s + 1), []
        names = (
            "evaluation",
            "record_verdict",
            "close_round",
            "end_round",
            "result",
            "stage",
            "import_sum",
            "swap_log_state",
        )
        for span in self.run.list_spans(names, window):
            if span.duration_s >= 0.02:
                rows.append(
                    (span.machine.name, span.name, span.tag or "", span.start_s - origin_s, span.end_s - origin_s)
                )
        title = "The nodes, s after the last answer or the close"
        print_table(title, ("Node", "Span", "Of", "Start", "End"), sorted(rows, key=lambda row: row[3:]))
        update_bytes = compute_quantile((span.tag for span in self.run.list_spans(["send_blob"], window)), 0.5)
        starts_s = defaultdict(list)
        for span in self.run.list_spans(["send_blob"], (origin_s, self.window[1])):
            if span.tag == update_bytes:
                starts_s[span.machine.name].append(span.start_s)
        rows = [
            (name, len(values), *list_quantiles(values, 1 / len(values), 0.5, 0.9, origin_s=origin_s))
            for name, values in sorted(starts_s.items())
        ]
        print_table(
            "A node begins to send the update, s after the same", ("Node", "Sites", "First", "50%", "90%"), rows
        )
        times = [site.list_phase_times_s() for site in self.sites]
        phases = {name: [item[name] for item in times] for name in list(times[0])[-4:]}
        witnesses = [span for span in self.run.list_spans(["record_witness"], window) if span.duration_s > 0.002]
        phases["Acknowledgement at a node"] = [span.start_s for span in witnesses]
        phases["Acknowledgement in etcd"] = [span.end_s for span in witnesses]
        rows = [
            (
                name,
                len(values),
                *list_quantiles(values, 1 / len(values), 0.5, 0.9, HOLDER_FRACTION, 1, origin_s=origin_s),
            )
            for name, values in phases.items()
            if values
        ]
        print_table("The sites, s after the same", ("Phase", "Count", "First", "50%", "90%", "95%", "Last"), rows)

    def print_downloads(self) -> None:
        holders = sorted(
            (site for site in self.sites if site.held_s and site.spans["download"]), key=lambda s: s.held_s
        )
        groups = {
            f"Region {name}": [s for s in holders if s.profile.region == name]
            for name in sorted(set(self.run.workload.pool.list_regions()))
        }
        groups["90th to 95th percentile"] = holders[len(holders) * 90 // 100 : len(holders) * 95 // 100]
        groups["Last 5%"] = holders[len(holders) * 95 // 100 :]
        rows, origin_s = [], max(self.last_answer_s, self.closed_s)
        for title, sites in groups.items():
            splits = []
            for site in sites:
                span = site.spans["download"][-1]
                layers = {
                    "Before it": [(origin_s, span.start_s)],
                    "Applying": span.list_intervals("apply_update"),
                    "Own downlink": span.list_intervals("own_link"),
                    "Network and node": [(span.start_s, span.end_s)],
                }
                splits.append(split_interval((origin_s, site.held_s), layers, "Finality"))
            if splits:
                regions = Counter(site.profile.region for site in sites)
                downlink_mbit_s = compute_quantile((site.profile.downlink_mbit_s for site in sites), 0.5)
                means_s = [fmean(split[name] for split in splits) for name in splits[0]]
                rows.append((title, dict(sorted(regions.items())), round(downlink_mbit_s), *means_s))
        header = (
            "Sites",
            "Regions",
            "Median Mbit/s",
            "Before the download",
            "Applying",
            "Own downlink",
            "Network and node",
            "Finality",
        )
        print_table("From the same until a site holds the revision, mean s", header, rows)

    def print_last_sites(self) -> None:
        """A site's cause is the activity in which it exceeds the median site by the most."""
        splits = {
            site.profile.name: site.split_time((self.opened_s, self._get_answer_s(site)), math.inf)
            for site in self.answered
        }
        names = list(next(iter(splits.values())))
        medians_s = {name: compute_quantile((split[name] for split in splits.values()), 0.5) for name in names}
        tail = [site for site in self.answered if self._get_answer_s(site) > self.most_answered_s]
        excesses_s = [{name: splits[site.profile.name][name] - medians_s[name] for name in names} for site in tail]
        causes = Counter(max(item, key=item.get) for item in excesses_s)
        rows = ((name, medians_s[name], fmean(item[name] for item in excesses_s), causes[name]) for name in names)
        header = ("Activity", "Median site, s", "The last 10%'s mean excess, s", "Sites with this cause")
        print_table("Why the last 10% answered last", header, rows)
        rows = []
        for site in [*tail[-6:], *(site for site in self.sites if not site.get_end_s("audit") and site.spans["train"])]:
            training, end_s = site.spans["train"][0], site.get_end_s("audit") or self.closed_s
            steal = training.machine.get_rate("steal_s", (training.start_s, training.end_s))
            activities = site.split_time((self.opened_s, end_s), math.inf).most_common(4)
            rows.append(
                (site.profile.name, site.profile.region, training.machine.name, steal, site.profile.uplink_mbit_s,
                 end_s - self.opened_s if site.get_end_s("audit") else "late",
                 "; ".join(f"{name.partition(': ')[2]} {value:.1f}" for name, value in activities))
            )  # fmt: skip
        header = ("Site", "Region", "Machine", "Cores stolen in training", "Uplink, Mbit/s", "Answered", "Seconds")
        print_table("The last sites", header, rows)

    def print_tables(self) -> None:
        faults_s = [
            time_s for node in self.run.nodes for time_s in node.fault_times_s if is_within(time_s, self.window)
        ]
        fault = f"region {self.lost_region} lost at {min(faults_s) - self.opened_s:.1f} s" if faults_s else "healthy"
        print(f"\n## Round {self.summary['round']}: {fault}\n")
        names = ("accepted_count", "refusals", "overhead_s", "publish_s", "round_s", "ack_p99_s", "max_receipt_gap_s")
        print(", ".join(f"`{name}` {self.summary[name]}" for name in names), end=". ")
        print(f"Closed at {self.closed_s - self.opened_s:.1f} s; deadline {self.deadline_s - self.opened_s:.1f} s.")
        self.print_limits()
        self.print_phases()
        self.print_requests()
        self.print_site_split()
        self.print_node_load("from the first upload until 90% have answered", self.upload_window)
        self.print_node_waits()
        self.print_last_sites()
        self.print_closing()
        self.print_downloads()
        self.print_node_load("from the first download until 95% hold the revision", self.download_window)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path, help="with its [[link]] and [[fault]]; its rounds were the pool's first")
    parser.add_argument("directory", type=Path, help="has the output directory of each machine")
    parsed = parser.parse_args()
    loaded = Run(parsed.directory, parsed.workload)
    print(f"Violations: {loaded.summary['violations']}. Replay matches: {loaded.summary['replay_matches']}.")
    print(f"Processors: {dict(Counter(machine.processor for machine in loaded.machines))}.")
    for round_number in range(1, len(loaded.summary["rounds"]) + 1):
        RoundReport(loaded, round_number).print_tables()
