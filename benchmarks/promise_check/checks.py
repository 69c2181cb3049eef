"""One function for each promise. Each yields a message for every violation."""

import base64
import bisect
import itertools
import json
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

from blake3 import blake3

from coframe.protocol.errors import IntegrityError

from .formats import (
    Json,
    apply_update,
    derive_challenge_seed,
    derive_digest,
    derive_quorum,
    hash_accepted,
    hash_message,
    is_signed_by,
    list_key_regions,
    list_signers,
    verify_region_seed,
)
from .pieces import is_recoverable_after_minority_loss
from .record import Record, list_accepted, list_accepted_hashes, list_submission_blobs, summarize_report
from .succession import check_starts

HONEST_BEHAVIORS = {"honest", "rotated_frame", "straggler", "duplicate", "retry_storm", "slow_answers"}
UNAUDITABLE_BEHAVIORS = {"poisoned_data", "steered_inputs", "constant_data", "shuffled_actions"}
"""The computation is correct, so either verdict is allowed."""
EXCHANGE_COUNT = 3
FIRST_SUSPENSION_ROUND_COUNT = 4
MAX_OPENING_GAP_INTERVALS = 1.1


def list_signing_regions(record: Record) -> Iterator[tuple[str, str, set[str], bool]]:
    """For each message that the pool returned or exported, yield its type, its JSON, the regions that signed it, and
    whether the pool had several regions at that time."""
    messages = {
        (name, json.dumps(signed), record.has_several_regions(event["started_s"], event["time_s"]))
        for event, name, signed in record.iterate_signed_messages()
    }
    for name, exported in (("Revision", record.revisions), ("RoundResult", record.results.values())):
        messages |= {(name, json.dumps(signed), len(set(record.regions)) > 1) for signed in exported}
    key_regions = list_key_regions(record.pool, record.trust_chain)
    for name, text, has_several_regions in sorted(messages):
        keys = list_signers(name, json.loads(text)) & key_regions.keys()
        yield name, text, {key_regions[key] for key in keys}, has_several_regions


def check_regions(record: Record) -> Iterator[str]:
    """The certified regions are the nodes' true ones. With several, two sign each revision, record and result."""
    certified = [node["region"] for node in record.trust_chain["key_set"]["message"]["nodes"]]
    if certified != record.regions:
        yield f"the certified regions are {certified}, expected {record.regions}"
    for name, text, regions, has_several_regions in list_signing_regions(record):
        if has_several_regions and name != "Receipt" and len(regions) < 2:
            yield f"only the regions {sorted(regions)} signed {name} {text}"


def check_lost_rounds(record: Record) -> Iterator[str]:
    """A round reads ``round_lost`` only if a rollback or a restore of a majority has removed its report."""
    for number in sorted(record.lost_rounds - record.rolled_back_rounds):
        yield f"round {number} is lost, but a majority of the disks had it"


def check_signatures(record: Record) -> Iterator[str]:
    """Everything that the pool returned or exported carries its signature, and every commitment its site's."""
    for name, text, regions, _ in list_signing_regions(record):
        if not regions:
            yield f"the pool did not sign {name} {text}"
    for number, report in record.reports.items():
        public_keys = record.read_json(report["record"]["roster"])["public_keys"]
        for submission in report["submissions"]:
            site = submission["commitment"]["message"]["participant"]
            if site not in public_keys or not is_signed_by("Commitment", submission["commitment"], public_keys[site]):
                yield f"round {number}: no key on the roster signed the commitment of {site}"


def check_receipts(record: Record) -> Iterator[str]:
    """A receipt names a commitment that its site sent, is in the report, and is returned from then on."""
    submissions = record.index_submissions()
    sent_hashes = {
        (event["client"], hash_message("Commitment", event["request"]["message"]))
        for event in record.list_events("request")
        if event["target"].partition("?")[0].endswith("/commitment")
    }
    received_at: dict[tuple[int, str], float] = {}
    for event, number, status in record.iterate_statuses():
        key = number, event["client"]
        if status["receipt"] is None:
            if event["started_s"] > received_at.get(key, float("inf")) and number not in record.rolled_back_rounds:
                yield f"{key}: node {event['node']} forgot the receipt at {event['time_s']} s"
            continue
        received_at.setdefault(key, event["time_s"])
        receipt = status["receipt"]["message"]
        if (receipt["round_number"], receipt["participant"]) != key:
            yield f"{key}: got the receipt {receipt}"
        elif (event["client"], receipt["commitment_hash"]) not in sent_hashes:
            yield f"{key}: never sent commitment {receipt['commitment_hash']}"
        elif key not in submissions:
            yield f"{key}: has a receipt, but is not in the report"
        elif hash_message("Commitment", submissions[key]["commitment"]["message"]) != receipt["commitment_hash"]:
            yield f"{key}: the report has another commitment than the receipt"
    for event in record.list_events("request"):
        if event["target"].startswith("/v1/rounds/") and (event.get("reply") or {}).get("reason") in (
            "late",
            "not_found",
        ):
            key = int(event["target"].split("/")[3]), event["client"]
            is_after_receipt = event["started_s"] > received_at.get(key, float("inf"))
            is_after_receipt &= key[0] not in record.rolled_back_rounds
            if is_after_receipt or (key in submissions and event["reply"]["reason"] == "late"):
                yield f"{key}: is saved, but node {event['node']} replied {event['reply']}"


def check_saved_bytes(record: Record) -> Iterator[str]:
    """After the faults, the pool still returns the bytes of every saved delta, answer, revision and report."""
    for number in record.reports:
        for blob in record.list_round_blobs(number):
            data = record.read_blob(blob)
            if (blake3(data).hexdigest(), len(data)) != (blob["digest"], blob["size"]):
                yield f"round {number}: blob {blob} is missing or has other bytes"


def check_redundancy(record: Record) -> Iterator[str]:
    """The intact pieces on every majority of the disks are enough to rebuild every blob."""
    revisions = [signed["message"] for signed in record.revisions]
    publishers = {(revision["round_number"], revision["weights"]["digest"]): revision for revision in revisions}

    def is_recoverable(blob: Json) -> bool:
        """Weights need no copy if they are no snapshot, as docs/formats/storage-rules.md defines it."""
        if is_recoverable_after_minority_loss(blob, record.piece_inventories):
            return True
        revision = publishers.get((blob["round_number"], blob["digest"]))
        if not revision or not revision["update"] or revision["version"] < 5:
            return False
        base = revisions[revision["base_revision"]]
        is_snapshot = base["number"] < revision["number"] // 32 * 32 or base["weights"]["size"] != blob["size"]
        return not is_snapshot and is_recoverable(revision["update"]) and is_recoverable(base["weights"])

    if record.piece_inventories:
        best_revision = record.reports[max(record.reports)]["best_revision"] if record.reports else 0
        for revision in revisions[-1], revisions[best_revision]:  # The next round uses these, so they must be stored.
            if not is_recoverable_after_minority_loss(revision["weights"], record.piece_inventories):
                yield f"the loss of some minority would lose the weights of revision {revision['number']}"
        for number in record.reports:
            for blob in record.list_round_blobs(number):
                if not is_recoverable(blob):
                    yield f"round {number}: the loss of some minority would lose {blob}"


def check_chain(record: Record) -> Iterator[str]:
    """There is one chain, and no client ever saw another revision, round record or result."""
    revisions = [signed["message"] for signed in record.revisions]
    hashes = [hash_message("Revision", revision) for revision in revisions]
    for index, revision in enumerate(revisions):
        if (revision["number"], revision["parent_hash"]) != (index, hashes[index - 1] if index else "0" * 64):
            yield f"revision {revision['number']} does not follow revision {index - 1}"
    for number, report in record.reports.items():
        result, parent = record.results[number]["message"], report["record"]["parent_revision"]
        head = parent + (report["revision"] is not None)
        if report["record"]["parent_hash"] != hashes[parent] or report["revision"] not in (None, revisions[head]):
            yield f"round {number}: the report is not on the chain"
        if (result["head_revision"], result["head_hash"]) != (head, hashes[head]):
            yield f"round {number}: the result names another head than {head}"
        if number - 1 in record.results and record.results[number - 1]["message"]["head_revision"] != parent:
            yield f"round {number}: the parent {parent} is not the head after the previous round"
    final_messages = {
        "Revision": ("number", dict(enumerate(revisions))),
        "RoundRecord": ("round_number", {number: report["record"] for number, report in record.reports.items()}),
        "RoundResult": ("round_number", {number: signed["message"] for number, signed in record.results.items()}),
    }
    for event, name, signed in record.iterate_signed_messages():
        if name != "Receipt":
            key, messages = final_messages[name]
            number = signed["message"][key]
            if name != "Revision" and number in record.lost_rounds:  # These have a placeholder, with the same head.
                if name == "RoundResult" and messages[number]["head_hash"] != signed["message"]["head_hash"]:
                    yield f"{event['client']} got another head after the lost round {number}"
            elif messages.get(number) != signed["message"]:
                yield f"{event['client']} got another {name} {number} from node {event['node']} at {event['time_s']} s"


def check_order(record: Record) -> Iterator[str]:
    """No site moves backward, and no node returns a head older than one that any client already had."""
    held: dict[str, int] = defaultdict(int)
    for event in record.list_events("revision_held"):
        client, number = event["client"], event.get("revision", 0)
        if number < held[client]:
            yield f"{client} moved from revision {held[client]} to {number}"
        if event["revision_hash"] != hash_message("Revision", record.revisions[number]["message"]):
            yield f"{client} holds another revision {number}"
        held[client] = number
    seen = [
        (event, signed["message"]["number"])
        for event, name, signed in record.iterate_signed_messages()
        if name == "Revision"
    ]
    times = [event["time_s"] for event, _ in seen]
    newest = [0, *itertools.accumulate((number for _, number in seen), max)]
    for event, number in seen:
        if event["target"] == "/v1/head" and number < (
            expected := newest[bisect.bisect_left(times, event["started_s"])]
        ):
            yield f"node {event['node']} returned head {number} at {event['time_s']} s, expected at least {expected}"
    for event in record.list_events("site_failed"):
        yield f"{event['client']} failed in round {event['round']}: {event['message']}"


def check_revisions(record: Record) -> Iterator[str]:
    """A revision lists exactly the accepted commitments of its round, and its weights are the base plus its update."""
    for number, report in record.reports.items():
        commitments = [submission["commitment"]["message"] for submission in report["submissions"]]
        for site, count in Counter(commitment["participant"] for commitment in commitments).items():
            if count > 1:
                yield f"round {number}: {site} counts {count} times"
        expected = number, hash_message("RoundRecord", report["record"]), report["record"]["parent_revision"]
        for commitment in commitments:
            if (commitment["round_number"], commitment["round_record_hash"], commitment["parent_revision"]) != expected:
                yield f"round {number}: the commitment of {commitment['participant']} is stale"
        if (revision := report["revision"]) is not None:
            if hash_accepted(list_accepted_hashes(report), revision["version"]) != revision["accepted_hash"]:
                yield f"round {number}: accepted_hash does not cover exactly the accepted commitments"
            base, update = record.read_blob(report["record"]["base_weights"]), record.read_blob(revision["update"])
            if not (base and update) or blake3(apply_update(base, update)).hexdigest() != revision["weights"]["digest"]:
                yield f"round {number}: the weights are not the base plus the update"


def check_summaries(record: Record) -> Iterator[str]:
    """A version 2 result commits to its report's entries, and a record pins the previous round's gate history."""
    for number, report in record.reports.items():
        result, config = record.results[number]["message"], record.read_json(report["record"]["config"])
        if any(item["version"] != config["version"] for item in (report, report["record"], result)):
            yield f"round {number}: a record has another version than the configuration"
        if config["version"] == 1:
            continue
        if result["summary"] != (expected := summarize_report(report)):
            yield f"round {number}: the summary is {result['summary']}, expected {expected}"
        previous_review = record.reports.get(number - 1, {}).get("review")
        history = report["record"]["history"]
        if config["version"] >= 3:
            if history["penalties"]:
                yield f"round {number}: the record names penalized sites"
            if "shares" in history:
                yield f"round {number}: the record holds the sites' shares"
            history = history | {name: report[name] for name in ("penalties", "shares") if name in report}
        if previous_review is not None and history != previous_review["history"]:
            yield f"round {number}: the record's history is not that of the previous report"


def check_succession(record: Record) -> Iterator[str]:
    """The base, the best revision and the momentum follow from the previous report. No simulation reverts."""
    return check_starts(record.reports, record.revisions, {})


def check_refusals(record: Record) -> Iterator[str]:
    """Forgeries, unfinished audits and excessive residuals are refused with a reason, and no verdict changes."""
    submissions = record.index_submissions()
    limits = {
        number: record.read_json(report["record"]["config"])["gates"]["residual_limit"]
        for number, report in record.reports.items()
    }
    for (number, site), submission in submissions.items():
        verdict = submission["verdict"]
        if verdict["refusal"] is not None:
            if not (verdict["refusal"]["reason"] and verdict["refusal"]["message"]):
                yield f"round {number}: {site} was refused without a reason"
        elif record.behaviors[site] not in HONEST_BEHAVIORS | UNAUDITABLE_BEHAVIORS:
            yield f"round {number}: {site} ({record.behaviors[site]}) was accepted"
        elif len(submission["answers"]) != EXCHANGE_COUNT or verdict["measurements"]["residual"] > limits[number]:
            yield f"round {number}: {site} was accepted with {len(submission['answers'])} answers and {verdict}"
    for event, number, status in record.iterate_statuses():
        if status["verdict"] not in (None, submissions.get((number, event["client"]), {}).get("verdict")):
            yield f"round {number}: {event['client']} got a verdict from node {event['node']} that is not the report's"


def check_challenges(record: Record) -> Iterator[str]:
    """Each exchange has one challenge, which follows from the committed secret and the recorded answers."""
    for number, report in record.reports.items():
        if derive_digest("round secret", bytes.fromhex(report["secret"])) != report["record"]["secret_hash"]:
            yield f"round {number}: the secret does not match its hash"
    submissions = record.index_submissions()
    for event, number, status in record.iterate_statuses():
        if (challenge := status["challenge"]) is not None:
            answers = submissions.get((number, event["client"]), {}).get("answers", [])[: challenge["exchange_index"]]
            hashes = [status["commitment_hash"], *(item["digest"] for item in answers)]
            if region_keys := record.reports[number]["record"].get("region_keys"):
                try:
                    seed = verify_region_seed(region_keys, hashes, challenge["proofs"][-1])
                except IntegrityError:
                    seed = None
            else:
                seed = derive_challenge_seed(record.reports[number]["secret"], hashes)
            if status["receipt"] is None or seed != challenge["seed"]:
                yield f"round {number}: {event['client']} got the underived challenge {challenge}"
        if "/answers/" in event["target"]:
            index = int(event["target"].rpartition("/")[2].partition("?")[0])
            answers = submissions.get((number, event["client"]), {}).get("answers", [])
            if status["verdict"] is None and len(answers) <= index:
                yield f"round {number}: answer {index} of {event['client']} was acknowledged, but is not in the report"


def check_quorum(record: Record) -> Iterator[str]:
    """A round publishes only with its quorum, and is skipped for the lack of one only without it."""
    for number, report in record.reports.items():
        config, roster = (record.read_json(report["record"][name]) for name in ("config", "roster"))
        quorum, count = derive_quorum(config["rounds"], len(roster["public_keys"])), len(list_accepted(report))
        is_skipped_for_quorum = report["skip"] is not None and report["skip"]["reason"] == "below_quorum"
        if (
            quorum != report["record"]["quorum"]
            or is_skipped_for_quorum != (count < quorum)
            or (report["skip"] is None) == (report["revision"] is None)
        ):
            yield f"round {number}: {count} accepted, quorum {quorum}, skip {report['skip']}"


def check_suspensions(record: Record) -> Iterator[str]:
    """A failed audit keeps a site off the roster for 4 rounds, and each further one for twice as many."""
    failure_counts: Counter[str] = Counter()
    for (number, site), submission in sorted(record.index_submissions().items()):
        if (submission["verdict"]["refusal"] or {}).get("reason") == "audit_failed":
            round_count = FIRST_SUSPENSION_ROUND_COUNT << failure_counts[site]
            failure_counts[site] += 1
            for later in record.reports.keys() & range(number + 1, number + 1 + round_count):
                if site in record.read_json(record.reports[later]["record"]["roster"])["public_keys"]:
                    yield f"round {later}: {site} is on the roster, but failed its audit in round {number}"


def check_privacy(record: Record) -> Iterator[str]:
    """No payload or answer holds a canary from its site's data."""
    canaries = {
        event["client"]: list(map(base64.b64decode, event["patterns"])) for event in record.list_events("canary")
    }
    for (number, site), submission in record.index_submissions().items():
        for blob in list_submission_blobs(submission):
            data = record.read_blob(blob)
            if any(pattern in data for pattern in canaries[site]):
                yield f"round {number}: blob {blob['digest']} of {site} holds a canary"


def check_anonymity(record: Record) -> Iterator[str]:
    """No reply to a site holds another site's name or key. Only format version 3 promises this."""
    if min(report["version"] for report in record.reports.values()) < 3:
        return
    rosters = (record.read_json(report["record"]["roster"]) for report in record.reports.values())
    owners = {text: name for roster in rosters for name, key in roster["public_keys"].items() for text in (name, key)}
    pattern = re.compile("|".join(map(re.escape, sorted(owners, key=len, reverse=True))))
    for event in record.list_events("request"):
        if event["client"] in record.behaviors:
            names = {owners[text] for text in pattern.findall(json.dumps(event.get("reply")))}
            for name in sorted(names - {event["client"]}):
                yield f"{event['client']} learned of {name} from {event['target']}"


def check_inclusion(record: Record) -> Iterator[str]:
    """Faults cost no honest site its slot. The workload's deadline must leave every site enough time."""
    submissions = record.index_submissions()
    for number, report in record.reports.items():
        roster = record.read_json(report["record"]["roster"])["public_keys"]
        for site, behavior in record.behaviors.items():
            if behavior not in HONEST_BEHAVIORS:
                continue
            if (number, site) not in submissions:
                yield f"round {number}: {site} ({behavior}) is not in the {'report' if site in roster else 'roster'}"
            elif (refusal := submissions[number, site]["verdict"]["refusal"]) and refusal["reason"] not in (
                "validation_limit",
                "residual_limit",
            ):
                yield f"round {number}: {site} ({behavior}) was refused: {refusal}"


def check_schedule(record: Record) -> Iterator[str]:
    """No two openings are more than 1.1 intervals apart. This is promised only while a majority of the nodes works."""
    for number, gap_s in record.measure_opening_gaps().items():
        interval_s = record.read_json(record.reports[number]["record"]["config"])["rounds"]["interval_ms"] / 1000
        if 0 < MAX_OPENING_GAP_INTERVALS * interval_s < gap_s:
            yield f"round {number} opened {gap_s} s after round {number - 1}, but the interval is {interval_s} s"


Check = Callable[[Record], Iterator[str]]
CHECKS: tuple[Check, ...] = (
    check_signatures,
    check_regions,
    check_lost_rounds,
    check_receipts,
    check_saved_bytes,
    check_redundancy,
    check_chain,
    check_order,
    check_revisions,
    check_summaries,
    check_succession,
    check_refusals,
    check_challenges,
    check_quorum,
    check_suspensions,
    check_privacy,
    check_anonymity,
    check_inclusion,
    check_schedule,
)
