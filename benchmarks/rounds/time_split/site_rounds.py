"""One site's part in one round: when it finished each phase, and what it did meanwhile."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from benchmarks.rounds.time_split.records import Interval, Run, Span, is_within, split_interval
from coframe.testbed.history import RequestEnded
from coframe.testbed.population import SiteProfile

SPAN_NAMES = ("wait_for_round", "prepare", "train", "submit", "audit", "prove", "pause", "save_state", "download")
SUBMISSION_ENDPOINTS = ("commitment", "payload", "answers", "submission")


def get_endpoint(request: RequestEnded) -> str:
    parts = request.target.partition("?")[0].split("/")
    return parts[4] if parts[2] == "rounds" else parts[2]


@dataclass
class SiteRound:
    profile: SiteProfile
    spans: defaultdict[str, list[Span]] = field(default_factory=lambda: defaultdict(list))
    requests: list[RequestEnded] = field(default_factory=list)
    receipt_s: float | None = None
    held_s: float | None = None

    def get_end_s(self, name: str) -> float | None:
        return next((span.end_s for span in self.spans[name] if span.error is None), None)

    def get_start_s(self, name: str) -> float | None:
        return next((span.start_s for span in self.spans[name]), None)

    def get_duration_s(self, name: str) -> float:
        return sum(span.duration_s for span in self.spans[name])

    def list_phase_times_s(self) -> dict[str, float | None]:
        outcomes = (item.time_s for item in self.requests if get_endpoint(item) == "outcome" and item.status == 200)
        return {
            "Round seen": self.get_end_s("wait_for_round"),
            "Trained": self.get_end_s("prepare"),
            "Upload begun": self.get_start_s("submit"),
            "Receipt": self.receipt_s,
            "Audit answered": self.get_end_s("audit"),
            "Download begun": self.get_start_s("download"),
            "Download ended": self.get_end_s("download"),
            "Outcome received": next(outcomes, None),
            "Revision held": self.held_s,
        }

    def split_time(self, window: Interval, last_answer_s: float) -> Counter[str]:
        def list_intervals(name: str) -> list[Interval]:
            return [(span.start_s, span.end_s) for span in self.spans[name]]

        def list_waits(endpoint: str) -> list[Interval]:
            return [(item.started_s, item.time_s) for item in requests if get_endpoint(item) == endpoint]

        requests = [item for item in self.requests if get_endpoint(item) in SUBMISSION_ENDPOINTS]
        failures = [item for item in requests if item.status != 200 and "Interrupted" not in (item.error or "")]
        answered_s = self.get_end_s("audit") or max((item.time_s for item in requests), default=math.inf)
        layers = {
            "Computing: training": list_intervals("train"),
            "Computing: audit answers": list_intervals("prove"),
            "On disk: the site's state": list_intervals("save_state"),
            "On disk: weights hashed, payload written": list_intervals("prepare"),
            "Waiting: the workload's arrival delay": [
                (self.get_end_s("prepare") or 0, self.get_start_s("submit") or 0)
            ],
            "Waiting: a straggler's pause": list_intervals("pause"),
            "Sending: paced by its own uplink": [
                interval
                for name in ("submit", "audit")
                for s in self.spans[name]
                for interval in s.list_intervals("own_link")
            ],
            "Waiting: a request that failed": [(item.started_s, item.time_s) for item in failures],
            "Sending: round trip, shared link or node": [
                (item.started_s, item.sent_s) for item in requests if item.method == "PUT" and item.sent_s
            ],
            "Waiting: the commitment's reply": list_waits("commitment") + list_waits("submission"),
            "Waiting: the receipt": list_waits("payload"),
            "Waiting: an answer's reply": list_waits("answers"),
            "Waiting: the other sites": [(answered_s, last_answer_s)],
            "Waiting: the opening": [(window[0], self.get_end_s("wait_for_round") or 0)],
        }
        return split_interval(window, layers, "Waiting: backoff and the rest")


def collect_site_rounds(run: Run, round_number: int, window: Interval) -> list[SiteRound]:
    rounds, observed = (
        {name: SiteRound(site) for name, site in run.sites.items()},
        run.observations.rounds[round_number],
    )
    for span in run.list_spans(SPAN_NAMES, window):
        rounds[span.tag].spans[span.name].append(span)
    for event in run.events:
        if isinstance(event, RequestEnded) and event.client in rounds and is_within(event.time_s, window):
            rounds[event.client].requests.append(event)
    for name, item in rounds.items():
        item.receipt_s, item.held_s = (
            min(observed.sites[name].receipts.values(), default=None),
            observed.held_s.get(name),
        )
    return list(rounds.values())
