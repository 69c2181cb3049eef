"""A mock node that serves a changed last report, signed with the pool's key. A site's replay must refuse it."""

import json
import re
import shutil
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from blake3 import blake3

from .access import list_reports
from .client import MemberClient
from .formats import Json, encode_message, hash_accepted, hash_message, prove_inclusion, read_node_signer, sign_message
from .processes import LocalPool, print_step
from .record import build_entry, build_leaf, list_accepted_hashes, list_leaf_hashes, summarize_report

Forgery = Callable[[Json, Json], object]
"""Changes a report, given it and the site's submission in it."""

FORGERIES: dict[str, Forgery] = {
    "unchanged": lambda report, submission: None,
    "omitted": lambda report, submission: report["submissions"].remove(submission),
    "reweighted": lambda report, submission: submission["verdict"]["measurements"].update(
        weight=submission["verdict"]["measurements"]["weight"] % 256 + 1
    ),
    "penalized": lambda report, submission: report["penalties"].update(
        {submission["commitment"]["message"]["participant"]: 4 << 16}
    ),
}


def build_site_replies(report: Json, site_name: str) -> dict[str, bytes]:
    """Return the site's extract and proof of a version 3 report, by target."""
    accepted_hashes, entry, leaves, acceptance = list_accepted_hashes(report), None, [], None
    for submission in report["submissions"]:
        if submission["commitment"]["message"]["participant"] == site_name:
            entry, leaf = build_entry(report, submission), build_leaf(report, submission)
            inclusion = prove_inclusion(list_leaf_hashes(report), hash_message("EntryLeaf", leaf))
            leaves, acceptance = (
                [{"leaf": leaf, "inclusion": inclusion}],
                prove_inclusion(accepted_hashes, leaf["commitment_hash"]),
            )
    extract = {"record": report["record"], "is_record_complete": True, "secret": report["secret"], "entry": entry}
    prefix = f"/v1/rounds/{report['record']['round_number']}"
    return {
        f"{prefix}/extract": encode_message(extract | {"accepted_hashes": accepted_hashes}),
        f"{prefix}/proof": encode_message({"leaves": leaves, "entry": entry, "acceptance": acceptance}),
    }


def build_forged_replies(
    client: MemberClient, administrator: MemberClient, forgery: Forgery, node_signer: tuple[str, Json]
) -> Callable[[str], tuple[int, bytes]]:
    """Return a function from a request's target to the reply. The forged records are consistent with each other."""
    report, result = list_reports(administrator)[-1], client.get_json("/v1/results?start=1&limit=1000")[-1]
    original_revision = dict(report["revision"])
    submissions = {item["commitment"]["message"]["participant"]: item for item in report["submissions"]}
    forgery(report, submissions[client.name])
    if submissions[client.name] not in report["submissions"]:
        del report["review"]["comparisons"][client.name]
    report["metrics"]["total_weight"] = sum(item["verdict"]["measurements"]["weight"] for item in report["submissions"])
    report["revision"]["accepted_hash"] = hash_accepted(list_accepted_hashes(report), report["version"])
    data = encode_message(report)
    blob = result["message"]["report"] | {"digest": blake3(data).hexdigest(), "size": len(data)}
    changes = {
        "report": blob,
        "summary": summarize_report(report),
        "head_hash": hash_message("Revision", report["revision"]),
    }
    seed, signer_fields = node_signer
    replacements = (
        (result["message"], sign_message("RoundResult", result["message"] | changes, seed) | signer_fields),
        (original_revision, sign_message("Revision", report["revision"], seed) | signer_fields),
    )

    replies = build_site_replies(report, client.name) | {"/v1/cosignatures": b"[]"}

    def get_reply(target: str) -> tuple[int, bytes]:
        if target in replies:
            return 200, replies[target]
        status, body = client.send_request(target)
        for original, forged in replacements:
            pattern = re.escape(b'{"message":' + encode_message(original)) + rb',"signature":[^}]*}'
            body = re.sub(pattern, encode_message(forged).replace(b"\\", b"\\\\"), body)
        return status, body

    return get_reply


def replay_against_mock(
    pool: LocalPool, site_name: str, get_reply: Callable[[str], tuple[int, bytes]]
) -> tuple[int, str]:
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            status, body = get_reply(self.path)
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_: Any) -> None:
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        directory = shutil.copytree(pool.directory / site_name, pool.directory / "mock-site", dirs_exist_ok=True)
        credentials = json.loads((directory / "credentials.json").read_bytes())
        credentials["identity"].update(node_urls=[f"http://127.0.0.1:{server.server_port}"], ca_certificate=None)
        (directory / "credentials.json").write_bytes(encode_message(credentials))
        # Without its head, the site cannot refuse the forgery merely as a fork.
        state = json.loads((directory / "state.json").read_bytes())
        del state["record_checksum"], state["record_version"]
        (directory / "state.json").write_bytes(encode_message(state | {"head": None}))
        outcome = pool.run_command("replay", "-c", directory, check=False)
        server.shutdown()
    return outcome


def check_site_replay(pool: LocalPool, site_name: str) -> Iterator[str]:
    node_signer = read_node_signer(pool.pool_directory / "node-0")
    for name, forgery in FORGERIES.items():
        get_reply = build_forged_replies(
            MemberClient(pool.directory / site_name), pool.create_administrator(), forgery, node_signer
        )
        exit_code, output = replay_against_mock(pool, site_name, get_reply)
        print_step(f"replay of the {name} delta: {output.splitlines()[-1]}")
        if (exit_code == 0) != (name == "unchanged"):
            yield f"the replay of the {name} delta exited with {exit_code}"
