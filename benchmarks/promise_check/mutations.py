"""Changes to a correct record, each of which one check must report."""

import base64
from collections.abc import Callable

from . import checks
from .formats import Json, encode_message
from .record import Record, get_payload_reference, list_accepted

OTHER_DIGEST = "ab" * 32

Mutation = Callable[[Record], None]
MUTATIONS: list[tuple[Mutation, checks.Check]] = []


def register_mutation(check: checks.Check) -> Callable[[Mutation], None]:
    return lambda mutation: MUTATIONS.append((mutation, check))


def get_report(record: Record) -> Json:
    return next(report for report in record.reports.values() if report["revision"] is not None)


def get_submission(record: Record) -> Json:
    return list_accepted(get_report(record))[0]


def find_status(record: Record, key: str) -> Json:
    """Return the last status in which ``key`` is set."""
    return [status for _, _, status in record.iterate_statuses() if status[key] is not None][-1]


@register_mutation(checks.check_signatures)
def change_receipt(record: Record) -> None:
    find_status(record, "receipt")["receipt"]["message"]["commitment_hash"] = OTHER_DIGEST


@register_mutation(checks.check_signatures)
def change_commitment(record: Record) -> None:
    get_submission(record)["commitment"]["message"]["trace_root"] = OTHER_DIGEST


@register_mutation(checks.check_receipts)
def drop_saved_delta(record: Record) -> None:
    get_report(record)["submissions"].remove(get_submission(record))


@register_mutation(checks.check_receipts)
def forget_receipt(record: Record) -> None:
    find_status(record, "receipt")["receipt"] = None


@register_mutation(checks.check_saved_bytes)
def flip_payload_bit(record: Record) -> None:
    payload = get_payload_reference(get_submission(record)["commitment"]["message"])
    data = record.read_blob(payload)
    record.replaced_blobs[payload["digest"]] = data[:-1] + bytes([data[-1] ^ 1])


@register_mutation(checks.check_redundancy)
def lose_majority_of_pieces(record: Record) -> None:
    inventories = record.piece_inventories or [set()]
    record.piece_inventories = [
        set() if index <= len(inventories) // 2 else item for index, item in enumerate(inventories)
    ]


@register_mutation(checks.check_chain)
def fork_revision(record: Record) -> None:
    signed = [signed for _, name, signed in record.iterate_signed_messages() if name == "Revision"][-1]
    signed["message"]["accepted_hash"] = OTHER_DIGEST


@register_mutation(checks.check_chain)
def break_parent_link(record: Record) -> None:
    record.revisions[-1]["message"]["parent_hash"] = OTHER_DIGEST


@register_mutation(checks.check_order)
def move_site_backward(record: Record) -> None:
    record.events.append(record.list_events("revision_held")[0])


@register_mutation(checks.check_order)
def return_stale_head(record: Record) -> None:
    event = record.list_replies()[-1]
    record.events.append(event | {"target": "/v1/head", "started_s": event["time_s"], "reply": record.revisions[0]})


@register_mutation(checks.check_revisions)
def combine_twice(record: Record) -> None:
    get_report(record)["submissions"].append(get_submission(record))


@register_mutation(checks.check_revisions)
def combine_refused_delta(record: Record) -> None:
    get_submission(record)["verdict"]["refusal"] = {"reason": "audit_failed", "message": "mutation"}


@register_mutation(checks.check_revisions)
def change_weights(record: Record) -> None:
    get_report(record)["revision"]["weights"]["digest"] = OTHER_DIGEST


@register_mutation(checks.check_refusals)
def accept_forger(record: Record) -> None:
    record.behaviors[get_submission(record)["commitment"]["message"]["participant"]] = "wrong_gradient"


@register_mutation(checks.check_refusals)
def change_verdict(record: Record) -> None:
    find_status(record, "verdict")["verdict"] = {"refusal": None, "measurements": None}


@register_mutation(checks.check_challenges)
def draw_second_challenge(record: Record) -> None:
    find_status(record, "challenge")["challenge"]["seed"] = OTHER_DIGEST


@register_mutation(checks.check_quorum)
def publish_below_quorum(record: Record) -> None:
    report = get_report(record)
    report["submissions"] = list_accepted(report)[: report["record"]["quorum"] - 1]


@register_mutation(checks.check_quorum)
def ignore_quorum_percent(record: Record) -> None:
    blob = get_report(record)["record"]["config"]
    config = record.read_json(blob)
    config["rounds"]["quorum_percent"] = 100
    record.replaced_blobs[blob["digest"]] = encode_message(config)


@register_mutation(checks.check_suspensions)
def omit_suspension(record: Record) -> None:
    get_submission(record)["verdict"]["refusal"] = {"reason": "audit_failed", "message": "mutation"}


@register_mutation(checks.check_privacy)
def leak_canary(record: Record) -> None:
    submission = get_submission(record)
    site = submission["commitment"]["message"]["participant"]
    event = next(event for event in record.list_events("canary") if event["client"] == site)
    record.replaced_blobs[submission["answers"][0]["digest"]] = b"x" + base64.b64decode(event["patterns"][0])


@register_mutation(checks.check_inclusion)
def time_out_honest_site(record: Record) -> None:
    get_submission(record)["verdict"]["refusal"] = {"reason": "audit_timeout", "message": "mutation"}


@register_mutation(checks.check_summaries)
def reweight_delta(record: Record) -> None:
    get_submission(record)["verdict"]["measurements"]["weight"] += 1


@register_mutation(checks.check_summaries)
def change_gate_history(record: Record) -> None:
    record.reports[max(record.reports)]["record"]["history"]["rate_halving_count"] += 1


@register_mutation(checks.check_schedule)
def shorten_interval(record: Record) -> None:
    blob = get_report(record)["record"]["config"]
    config = record.read_json(blob)
    config["rounds"]["interval_ms"] = round(850 * max(record.measure_opening_gaps().values()))
    record.replaced_blobs[blob["digest"]] = encode_message(config)


@register_mutation(checks.check_succession)
def drop_momentum(record: Record) -> None:
    records = (report["record"] for report in record.reports.values())
    del next(item for item in records if "previous_update" in item)["previous_update"]


@register_mutation(checks.check_succession)
def forget_best_revision(record: Record) -> None:
    get_report(record)["best_revision"] = len(record.revisions)


@register_mutation(checks.check_anonymity)
def name_competitor(record: Record) -> None:
    event = next(event for event in record.list_replies() if event["client"] in record.behaviors)
    event["reply"] = {"penalties": dict.fromkeys(record.behaviors, 1)}


@register_mutation(checks.check_regions)
def drop_second_signature(record: Record) -> None:
    del [signed for _, name, signed in record.iterate_signed_messages() if name == "RoundResult"][-1][
        "other_signatures"
    ]


@register_mutation(checks.check_regions)
def forge_second_signature(record: Record) -> None:
    signed = record.revisions[-1]
    signed["other_signatures"] = dict.fromkeys(signed["other_signatures"], signed["signature"])


@register_mutation(checks.check_regions)
def certify_wrong_region(record: Record) -> None:
    record.regions[1] = record.regions[0]


@register_mutation(checks.check_signatures)
def change_key_set(record: Record) -> None:
    record.trust_chain["key_set"]["message"]["region_threshold"] = 1


@register_mutation(checks.check_lost_rounds)
def lose_round(record: Record) -> None:
    record.lost_rounds.add(min(record.reports.keys() - record.rolled_back_rounds))
