"""What a round takes over from the previous one: its base, the best revision and the update that gives its momentum."""

from collections.abc import Iterator, Mapping

from .formats import Json


def is_lost(report: Json) -> bool:
    return bool(report["skip"] and report["skip"]["reason"] == "round_lost")


def derive_start(previous: Json | None, record: Json) -> tuple[int, int, Json | None]:
    """Return the base revision, the best revision and the previous update of a round that is no revert."""
    if previous is None:
        return 0, 0, None
    best, revision = previous["best_revision"], previous["revision"]
    reverts_to_best = "review" in previous and previous["review"]["history"]["reverts_to_best"]
    base = best if reverts_to_best else record["parent_revision"]
    has_momentum = revision is not None and revision["number"] == base and previous["version"] >= 3
    return base, best, revision["update"] if has_momentum else None


def check_starts(reports: Mapping[int, Json], revisions: list[Json], reverts: Mapping[int, int]) -> Iterator[str]:
    """``reverts`` has the target of each round that an administrator's revert started. ``revisions`` are signed."""
    for number, report in reports.items():
        record, previous = report["record"], reports.get(number - 1)
        if is_lost(report) or (previous is None and number > 1):
            continue
        expected = (reverts[number], reverts[number], None) if number in reverts else derive_start(previous, record)
        if (actual := (record["base_revision"], record["best_revision"], record.get("previous_update"))) != expected:
            yield f"round {number}: the base, the best revision and the previous update are {actual}, not {expected}"
        for name in ("base", "best"):
            revision = revisions[record[f"{name}_revision"]]["message"]
            if record[f"{name}_weights"] != revision["weights"] and 1 not in (revision["version"], record["version"]):
                yield f"round {number}: {name}_weights are not those of revision {revision['number']}"
        if number in reverts and report["revision"] is None and report["version"] >= 4:  # The revert stays pending.
            if report["best_revision"] != (best := previous["best_revision"] if previous else 0):
                yield f"round {number}: a pending revert changed the best revision {best} to {report['best_revision']}"
        elif report["best_revision"] not in (record["best_revision"], (report["revision"] or {}).get("number")):
            yield f"round {number}: the best revision became {report['best_revision']}, which the round did not publish"
