"""What the clients saw during a run, and what the pool exported after it."""

import json
import re
from collections.abc import Iterator
from dataclasses import dataclass, field
from operator import itemgetter
from pathlib import Path
from typing import Self

from .formats import Json, compute_tree_root, hash_message
from .succession import is_lost

SIGNED_TYPES = {
    "commitment_hash": "Receipt",
    "accepted_hash": "Revision",
    "secret_hash": "RoundRecord",
    "head_hash": "RoundResult",
}
"""A field that only one type of pool-signed message has, and that type."""


@dataclass
class Record:
    pool: str
    events: list[Json]  # Sorted by time.
    revisions: list[Json]  # Signed, from the genesis.
    results: dict[int, Json]  # Signed, by round.
    reports: dict[int, Json]
    behaviors: dict[str, str]  # By site name.
    blob_directory: Path
    piece_inventories: list[set[str]] = field(default_factory=list)  # The intact pieces of each node.
    replaced_blobs: dict[str, bytes] = field(default_factory=dict)  # By digest; only mutations set it.
    trust_chain: Json = field(default_factory=dict)
    regions: list[str] = field(default_factory=list)  # Of the final nodes, by index.
    region_counts: list[tuple[float, int]] = field(default_factory=list)  # From each time on.
    rolled_back_rounds: set[int] = field(default_factory=set)  # A majority's disks lost what these rounds wrote.
    damaged_rounds: set[int] = field(default_factory=set)  # Those of them of which a minority kept the report.
    lost_rounds: set[int] = field(default_factory=set)  # They read ``round_lost``, and are not in ``reports``.

    @classmethod
    def load(cls, directory: Path, behaviors: dict[str, str]) -> Self:
        with (directory / "history.jsonl").open() as file:
            events = [json.loads(line) for line in file]
        pool, start = events[0]["pool"], events[0]
        campaign = json.loads(path.read_bytes()) if (path := directory / "campaign.json").exists() else {}
        for index, started_s, ended_s in campaign.get("wrong_reply_periods", []):
            started_s, ended_s = started_s - start["unix_time_s"], ended_s - start["unix_time_s"]
            for event in events:  # What the sites do with these replies is still checked.
                if event.get("node") == index and event["time_s"] > started_s and event["started_s"] < ended_s:
                    event["reply"] = None
        events.sort(key=lambda event: event["time_s"])
        history = json.loads((directory / "bundle/manifest.json").read_bytes())["message"]["history"]
        results = {signed["message"]["round_number"]: signed for signed in history["results"]}
        record = cls(pool, events, history["revisions"], results, {}, behaviors, directory / "bundle/blobs")
        record.trust_chain = history["trust"]
        record.reports = {number: record.read_json(signed["message"]["report"]) for number, signed in results.items()}
        record.lost_rounds = {number for number, report in record.reports.items() if is_lost(report)}
        record.reports = {number: report for number, report in record.reports.items() if not is_lost(report)}
        settings = start["workload"]["pool"]
        default_regions = [f"node-{index}" for index in range(settings["node_count"])]
        record.regions = list(campaign.get("regions") or settings.get("regions") or default_regions)
        region_counts = campaign.get("region_counts", [(0, len(set(record.regions)))])
        record.region_counts = [(time_s - start["unix_time_s"], count) for time_s, count in region_counts]
        record.rolled_back_rounds = set(campaign.get("rolled_back_rounds", []))
        record.damaged_rounds = set(campaign.get("damaged_rounds", []))
        record.piece_inventories = list(map(set, campaign.get("pieces", [])))
        return record

    def read_blob(self, blob: Json) -> bytes:
        """Return the bytes without checking them; a missing blob is empty."""
        if blob["digest"] in self.replaced_blobs:
            return self.replaced_blobs[blob["digest"]]
        path = self.blob_directory / f"{blob['round_number']:06}" / blob["digest"]
        return path.read_bytes() if path.exists() else b""

    def read_json(self, blob: Json) -> Json:
        message: Json = json.loads(self.read_blob(blob))
        return message

    def has_several_regions(self, started_s: float, ended_s: float) -> bool:
        """Return whether the pool had them for the whole period."""
        initial_count = [count for time_s, count in self.region_counts if time_s <= started_s][-1]
        return (
            min([initial_count, *(count for time_s, count in self.region_counts if started_s < time_s <= ended_s)]) > 1
        )

    def list_events(self, kind: str) -> list[Json]:
        return [event for event in self.events if event["event"] == kind]

    def list_replies(self) -> list[Json]:
        return [event for event in self.list_events("request") if event.get("status") == 200 and event.get("reply")]

    def iterate_signed_messages(self) -> Iterator[tuple[Json, str, Json]]:
        """Yield the request, the type name and the signed message for everything that the pool signed in a reply."""
        for event in self.list_replies():
            for signed in find_objects(event["reply"], "signature"):
                for key in SIGNED_TYPES.keys() & signed["message"].keys():
                    yield event, SIGNED_TYPES[key], signed

    def iterate_statuses(self) -> Iterator[tuple[Json, int, Json]]:
        """Yield the request, its round and the ``SubmissionStatus`` in its reply."""
        for event in self.list_replies():
            if (match := re.match(r"/v1/rounds/(\d+)/", event["target"])) and int(match[1]) not in self.lost_rounds:
                for status in find_objects(event["reply"], "upload_offset"):
                    yield event, int(match[1]), status

    def measure_opening_gaps(self) -> dict[int, float]:
        """Return, by round, the seconds between the first replies that held its record and the previous round's."""
        opened_s: dict[int, float] = {}
        for event, name, signed in self.iterate_signed_messages():
            if name == "RoundRecord" and signed["message"]["round_number"] in self.reports:
                opened_s.setdefault(signed["message"]["round_number"], event["time_s"])
        return {
            number: round(time_s - opened_s[number - 1], 1)
            for number, time_s in opened_s.items()
            if number - 1 in opened_s
        }

    def list_round_blobs(self, number: int) -> list[Json]:
        report = self.reports[number]
        blobs = [
            self.results[number]["message"]["report"],
            *find_objects([report["record"], report["revision"]], "digest"),
        ]
        submissions = [] if number in self.damaged_rounds else report["submissions"]
        return blobs + [blob for submission in submissions for blob in list_submission_blobs(submission)]

    def index_submissions(self) -> dict[tuple[int, str], Json]:
        return {
            (number, submission["commitment"]["message"]["participant"]): submission
            for number, report in self.reports.items()
            for submission in report["submissions"]
        }


def find_objects(value: object, key: str) -> Iterator[Json]:
    """Yield every nested JSON object that has ``key``."""
    if isinstance(value, dict) and key in value:
        yield value
    elif isinstance(value, dict | list):
        for item in value.values() if isinstance(value, dict) else value:
            yield from find_objects(item, key)


def get_payload_reference(commitment: Json) -> Json:
    return {
        "kind": "submission",
        "round_number": commitment["round_number"],
        "digest": commitment["payload_hash"],
        "size": commitment["payload_size"],
    }


def list_submission_blobs(submission: Json) -> list[Json]:
    return [get_payload_reference(submission["commitment"]["message"]), *submission["answers"]]


def list_accepted(report: Json) -> list[Json]:
    return [submission for submission in report["submissions"] if submission["verdict"]["refusal"] is None]


def list_accepted_hashes(report: Json) -> list[str]:
    return sorted(hash_message("Commitment", item["commitment"]["message"]) for item in list_accepted(report))


def build_entry(report: Json, submission: Json) -> Json:
    name, penalties = submission["commitment"]["message"]["participant"], report.get("penalties")
    return {
        "submission": submission,
        "penalty": (report["record"]["history"]["penalties"] if penalties is None else penalties).get(name, 0),
        "next_penalty": report["review"]["history"]["penalties"].get(name, 0),
        "standing": report["standings"].get(name),
    }


def build_leaf(report: Json, submission: Json) -> Json:
    return {
        "commitment_hash": hash_message("Commitment", submission["commitment"]["message"]),
        "entry_hash": hash_message("SiteEntry", build_entry(report, submission)),
    }


def list_leaf_hashes(report: Json) -> list[str]:
    if report["version"] == 2:
        return [hash_message("Submission", item) for item in report["submissions"]]
    leaves = sorted((build_leaf(report, item) for item in report["submissions"]), key=itemgetter("commitment_hash"))
    return [hash_message("EntryLeaf", leaf) for leaf in leaves]


def summarize_report(report: Json) -> Json:
    return {
        "submission_count": len(report["submissions"]),
        "accepted_count": len(list_accepted(report)),
        "submissions_root": compute_tree_root(list_leaf_hashes(report)),
    }
