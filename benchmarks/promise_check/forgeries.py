"""A mock node that signs with the nodes' keys. A site must refuse a changed report, and one region's signatures."""

import json
import shutil
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from blake3 import blake3

from .access import list_reports
from .client import MemberClient
from .formats import Json, encode_message, hash_accepted, hash_message, prove_inclusion, sign_as_nodes
from .processes import LocalPool, print_step, wait_until
from .record import (
    SIGNED_TYPES,
    build_entry,
    build_leaf,
    find_objects,
    list_accepted_hashes,
    list_leaf_hashes,
    summarize_report,
)

MIN_OBSERVATION_S = 10

ReplyFunction = Callable[[str, str, bytes], tuple[int, bytes]]
"""Returns the status and the body, given a request's method, target and body."""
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
    """Return the site's extract and proof of ``report``, by target."""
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
    client: MemberClient, administrator: MemberClient, forgery: Forgery, node_directories: list[Path]
) -> ReplyFunction:
    """The forged records are consistent with each other."""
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
    replacements = [(result["message"], result["message"] | changes), (original_revision, report["revision"])]
    replies = build_site_replies(report, client.name) | {"/v1/cosignatures": b"[]"}
    forward_request = build_signing_proxy(client, node_directories, replacements)
    return lambda method, target, body: (
        (200, replies[target]) if target in replies else forward_request(method, target, body)
    )


def build_signing_proxy(
    client: MemberClient, node_directories: list[Path], replacements: list[tuple[Json, Json]]
) -> ReplyFunction:
    """Forward reads and the log's requests. Only the given nodes sign the replies' revisions, records and results."""

    def forward_request(method: str, target: str, body: bytes) -> tuple[int, bytes]:
        if target.startswith("/v1/node-urls") or (method != "GET" and not target.startswith("/v1/log/")):
            time.sleep(1)
            return 503, encode_message({"reason": "unavailable", "message": "the mock node refuses this request"})
        status, reply = client.send_request(target, 0, method, body)
        if status != 200 or not target.startswith("/v1/") or target.startswith("/v1/blobs/"):
            return status or 503, reply
        value = json.loads(reply)
        for signed in find_objects(value, "signature"):
            for key in SIGNED_TYPES.keys() & signed["message"].keys():
                message = next((new for old, new in replacements if old == signed["message"]), signed["message"])
                signed.clear()
                signed |= sign_as_nodes(SIGNED_TYPES[key], message, node_directories)
        return status, encode_message(value)

    return forward_request


@contextmanager
def serve_mock_node(pool: LocalPool, site_directory: Path, get_reply: ReplyFunction) -> Iterator[Path]:
    """Yield a copy of the site that knows only the mock node."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            request_body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, body = get_reply(self.command, self.path, request_body)
            with suppress(ConnectionError):
                self.send_response(status)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

        def do_POST(self) -> None:
            self.do_GET()

        def log_message(self, *_: Any) -> None:
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        directory = shutil.copytree(site_directory, pool.directory / "mock-site")
        credentials = json.loads((directory / "credentials.json").read_bytes())
        credentials["identity"].update(node_urls=[f"http://127.0.0.1:{server.server_port}"], ca_certificate=None)
        (directory / "credentials.json").write_bytes(encode_message(credentials))
        yield directory
        server.shutdown()
        shutil.rmtree(directory)


def check_site_replay(pool: LocalPool, site_name: str) -> Iterator[str]:
    """Even with the signatures of two regions, a site's replay refuses a report that misstates its delta."""
    site_directory, node_directories = pool.directory / site_name, sorted(pool.pool_directory.glob("node-[01]"))
    for name, forgery in FORGERIES.items():
        client = MemberClient(site_directory)
        get_reply = build_forged_replies(client, pool.create_administrator(), forgery, node_directories)
        with serve_mock_node(pool, site_directory, get_reply) as directory:
            # Without its head, the site cannot refuse the forgery merely as a fork.
            state = json.loads((directory / "state.json").read_bytes())
            del state["record_checksum"], state["record_version"]
            (directory / "state.json").write_bytes(encode_message(state | {"head": None}))
            exit_code, output = pool.run_command("replay", "-c", directory, check=False)
        print_step(f"replay of the {name} delta: {output.splitlines()[-1]}")
        if (exit_code == 0) != (name == "unchanged"):
            yield f"the replay of the {name} delta exited with {exit_code}"


def check_stolen_region(pool: LocalPool, site_directory: Path, stolen_nodes: list[int]) -> Iterator[str]:
    """A site that is behind adopts no revision that only ``stolen_nodes`` have signed.

    The control comes first: with a second region's signature, the same mock node makes the site advance.
    """

    def read_head_number(directory: Path) -> int:
        return int(json.loads((directory / "state.json").read_bytes())["head"]["message"]["number"])

    initial_number, control_time_s = read_head_number(site_directory), 0.0
    other_node = min(set(range(pool.node_count)) - set(stolen_nodes))
    for indexes in ([*stolen_nodes, other_node], stolen_nodes):
        node_directories = [pool.pool_directory / f"node-{index}" for index in indexes]
        get_reply = build_signing_proxy(pool.create_client(site_directory), node_directories, [])
        with serve_mock_node(pool, site_directory, get_reply) as directory:
            started_s = time.monotonic()
            pool.start_process("mock-site", "site", "run", "-d", directory)
            if other_node in indexes:
                wait_until(lambda: read_head_number(pool.directory / "mock-site") > initial_number, "the control")
                control_time_s = time.monotonic() - started_s
            else:
                time.sleep(max(MIN_OBSERVATION_S, 3 * control_time_s))
                if (number := read_head_number(directory)) != initial_number:
                    yield f"the keys of nodes {indexes} moved a site from revision {initial_number} to {number}"
            pool.kill_processes("mock-site")
