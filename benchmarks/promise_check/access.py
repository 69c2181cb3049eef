"""Asks a live pool, as one of its sites, for the other sites' payloads and answers."""

import itertools
import json
from collections.abc import Iterator

from blake3 import blake3

from .client import MemberClient
from .formats import Json, encode_message, hash_message, sign_message
from .record import list_submission_blobs

BLOB_KINDS = ("submission", "revision", "record")
PRIVILEGED_ROUTES = {
    "GET": (
        *(f"/v1/admin/{name}" for name in ("members", "settings", "nodes", "restore")),
        *("/v1/status", "/v1/status/members", "/dashboard", "/dashboard/sites", "/dashboard/rounds/1", "/metrics"),
    ),
    "PUT": (*(f"/v1/admin/{name}" for name in ("members", "settings", "config", "assets", "nodes")), "/v1/cosignature"),
    "POST": tuple(
        f"/v1/admin/{name}"
        for name in ("revocations", "reinstatements", "rounds/1/abort", "restore/roster", "restore/finish")
    ),
}


def format_blob_target(blob: Json) -> str:
    return "/v1/blobs/{kind}/{round_number}/{digest}/{size}".format_map(blob)


def list_reports(client: MemberClient) -> list[Json]:
    results = client.get_json("/v1/results?start=1&limit=1000")
    return [client.get_json(format_blob_target(signed["message"]["report"])) for signed in results]


def check_readers(site: MemberClient, administrator: MemberClient, open_rounds: tuple[int, ...] = ()) -> Iterator[str]:
    """On every node, ``site`` reads its own blobs and those of ``open_rounds``, and no others under any reference."""
    reports = list_reports(administrator)
    owned_blobs = [
        (submission["commitment"]["message"]["participant"], blob)
        for report in reports
        for submission in report["submissions"]
        for blob in list_submission_blobs(submission)
    ]
    if all(owner == site.name for owner, _ in owned_blobs):
        yield f"no site other than {site.name} has a submission"
    results = administrator.get_json("/v1/results?start=1&limit=1000")
    owned_blobs += [("the pool", signed["message"]["report"]) for signed in results]
    owned_blobs += [("the pool", report["record"]["roster"]) for report in reports if report["version"] >= 3]
    for node_index in range(len(site.node_urls)):
        for owner, blob in owned_blobs:
            is_readable = owner == site.name or blob["round_number"] in open_rounds
            # The administrator's read also fills the node's caches.
            for client in (administrator, site) if is_readable else (administrator,):
                status, body = client.send_request(format_blob_target(blob), node_index)
                if blake3(body).hexdigest() != blob["digest"]:
                    yield f"{client.name} cannot read {blob} of {owner} on node {node_index}: {status} {body[:200]!r}"
            round_numbers = {0, blob["round_number"], len(reports), len(reports) + 1, *open_rounds}
            for kind, round_number in () if is_readable else itertools.product(BLOB_KINDS, round_numbers):
                target = format_blob_target(blob | {"kind": kind, "round_number": round_number})
                for byte_range in (None, "bytes=1-") if round_number == blob["round_number"] else (None,):
                    status, _ = site.send_request(target, node_index, byte_range=byte_range)
                    if status not in (403, 404):
                        yield f"{site.name} got {status} for {target} of {owner} on node {node_index}"
        for method, targets in PRIVILEGED_ROUTES.items():
            for target in targets:
                if (status := site.send_request(target, node_index, method)[0]) not in (401, 403):
                    yield f"{site.name} got {status} for {method} {target} on node {node_index}"


def check_foreign_commitment(site: MemberClient, administrator: MemberClient) -> Iterator[str]:
    """In the open round, a commitment to another site's earlier payload gets no receipt without the bytes."""
    commitments = (item["commitment"]["message"] for item in list_reports(administrator)[-1]["submissions"])
    record = site.get_json("/v1/round")["record"]["message"]
    commitment = next(item for item in commitments if item["participant"] != site.name) | {
        "participant": site.name,
        "round_number": record["round_number"],
        "round_record_hash": hash_message("RoundRecord", record),
        "parent_revision": record["parent_revision"],
    }
    body = encode_message(sign_message("Commitment", commitment, site.key_seed))
    prefix = f"/v1/rounds/{record['round_number']}"
    for node_index in range(len(site.node_urls)):
        status, reply = site.send_request(f"{prefix}/commitment", node_index, "POST", body)
        if status != 200 or json.loads(reply)["upload_offset"] or json.loads(reply)["receipt"]:
            yield f"node {node_index} replied {status} {reply!r} to the commitment, expected upload_offset 0"
        if site.send_request(f"{prefix}/payload?offset={commitment['payload_size']}", node_index, "PUT")[0] == 200:
            yield f"node {node_index} accepted an empty upload for another site's payload"
