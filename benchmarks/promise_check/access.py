"""Asks a live pool, as one of its sites, for what only other members may read."""

import itertools
import json
from collections.abc import Iterator

from blake3 import blake3

from .client import MemberClient
from .formats import Json, encode_message, hash_message, sign_message
from .record import find_objects, list_submission_blobs

BLOB_KINDS = ("submission", "revision", "record")
SITE_TARGETS = (
    *(
        f"/v1/{name}"
        for name in ("head", "round?version=6", "member", "readers", "cosignatures", "capacity", "discontinuities")
    ),
    *("/v1/readers/history", "/v1/next-round", "/v1/trust", "/v1/node-urls"),
    *("/v1/revisions?start=0&limit=1000", "/v1/results?start=1&limit=1000"),
)
ROUND_RESOURCES = ("outcome", "submission", "proof", "extract", "roster-entry")
PRIVILEGED_ROUTES = {
    "GET": (
        *(f"/v1/admin/{name}" for name in ("members", "settings", "nodes", "discontinuity", "backup-state")),
        *(f"/v1/admin/{name}" for name in ("events?start=0", "proposals", "request-hash", "keys", "nodes/storage")),
        *("/v1/status", "/v1/status/members", "/v1/status/recovery", "/v1/status/error-reports"),
        *("/dashboard", "/dashboard/sites", "/dashboard/rounds/1", "/metrics"),
    ),
    "PUT": (*(f"/v1/admin/{name}" for name in ("members", "settings", "config", "assets", "nodes")), "/v1/cosignature"),
    "POST": (
        *(f"/v1/admin/{name}" for name in ("revocations", "reinstatements", "rounds/1/abort", "discontinuity")),
        *(f"/v1/admin/{name}" for name in ("approvals", "rejections", "organizations", "adoptions", "keys/requests")),
    ),
}


def format_blob_target(blob: Json) -> str:
    return "/v1/blobs/{kind}/{round_number}/{digest}/{size}".format_map(blob)


def list_reports(client: MemberClient, first_round: int = 1) -> list[Json]:
    results = client.get_json(f"/v1/results?start={first_round}&limit=1000")
    return [client.get_json(format_blob_target(signed["message"]["report"])) for signed in results]


def list_restricted_blobs(administrator: MemberClient, first_round: int) -> list[tuple[str, Json]]:
    """Return each blob with its owner: all withheld episodes, and the other blobs from ``first_round`` on."""
    reports, owned_blobs = list_reports(administrator), []
    for report in reports[first_round - 1 :]:
        for submission in report["submissions"]:
            owner = submission["commitment"]["message"]["participant"]
            owned_blobs += [(owner, blob) for blob in list_submission_blobs(submission)]
        owned_blobs += [("the pool", report["record"]["roster"])] if report["version"] >= 3 else []
    results = administrator.get_json(f"/v1/results?start={first_round}&limit=1000")
    configs = map(administrator.get_json, {format_blob_target(report["record"]["config"]) for report in reports})
    withheld = {config["withheld"]["digest"]: config["withheld"] for config in configs if "withheld" in config}
    return owned_blobs + [("the pool", blob) for blob in (*withheld.values(), *find_objects(results, "digest"))]


def check_site_replies(site: MemberClient, administrator: MemberClient, first_round: int) -> Iterator[str]:
    """No reply to ``site`` holds another site's name or key. Only a pool of format version 3 promises this."""
    members = administrator.get_json("/v1/admin/members")
    others = [member for member in members if member["role"] == "site" and member["name"] != site.name]
    identifiers = [text for member in others for text in (f'"{member["name"]}"', member["public_key"]) if text]
    numbers = range(first_round, len(site.get_json("/v1/results?start=1&limit=1000")) + 1)
    for target in (*SITE_TARGETS, *(f"/v1/rounds/{number}/{name}" for number in numbers for name in ROUND_RESOURCES)):
        status, body = site.send_request(target)
        text = body.decode().replace("'", '"')
        if status not in (200, 404, 409) or any(identifier in text for identifier in identifiers):
            yield f"{site.name} got {status} {text[:200]} for {target}, expected a reply without another site"


def check_readers(
    site: MemberClient,
    administrator: MemberClient,
    first_round: int = 1,
    open_rounds: tuple[int, ...] = (),
    blob_stride: int = 1,
) -> Iterator[str]:
    """On every node, ``site`` reads its own blobs and those of ``open_rounds``, and no others under any reference.

    Each node is asked for every ``blob_stride``-th blob.
    """
    reports, owned_blobs = list_reports(administrator), list_restricted_blobs(administrator, first_round)
    if all(owner in (site.name, "the pool") for owner, _ in owned_blobs):
        yield f"no site other than {site.name} has a submission"
    if reports[-1]["version"] >= 3:
        yield from check_site_replies(site, administrator, first_round)
    for node_index in range(len(site.node_urls)):
        for owner, blob in owned_blobs[node_index % blob_stride :: blob_stride]:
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
