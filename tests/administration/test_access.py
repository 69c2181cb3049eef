"""Every endpoint with every role, with no credentials, and with a revoked or replaced key."""

import json
import re
import socket
import ssl
import time
from collections.abc import Iterator
from contextlib import suppress

import pytest

from coframe.aggregation.payload import get_payload_size
from coframe.client.credentials import load_credentials
from coframe.node.api.application import ROUTES
from coframe.node.node_directory import NodeDirectory
from coframe.node.settings import load_settings
from coframe.protocol.authorization import RequestClaim, build_authorization
from coframe.protocol.encoding import encode_message, hash_bytes, hash_message
from coframe.protocol.read_tokens import create_read_token
from coframe.protocol.rounds import Commitment, hash_round_secret
from coframe.protocol.signatures import SigningKey
from tests.node.node_keys import load_node_keys, read_signing_seed
from tests.support.blocking_pool import BlockingPool, start_pool
from tests.support.definitions import create_definition

pytestmark = pytest.mark.xdist_group("access")

SITE, STATUS_READERS, ADMINISTRATOR = {"site"}, {"administrator", "auditor"}, {"administrator"}
MONITORS = STATUS_READERS | {"viewer"}
MEMBERS = SITE | MONITORS
SIGNED_ENDPOINTS = {
    ("GET", "/v1/round"): MEMBERS,
    ("GET", "/v1/head"): MEMBERS,
    ("GET", "/v1/next-round"): MEMBERS,
    ("GET", "/v1/revisions"): MEMBERS,
    ("GET", "/v1/results"): MEMBERS,
    ("GET", "/v1/blobs/{kind}/{round_number}/{digest}/{size}"): SITE | STATUS_READERS,
    ("GET", "/v1/reversed-updates/{round_number}/{digest}/{size}"): SITE,
    ("GET", "/v1/rounds/{round_number}/outcome"): MEMBERS,
    ("GET", "/v1/rounds/{round_number}/roster-entry"): MEMBERS,
    ("GET", "/v1/rounds/{round_number}/proof"): SITE,
    ("POST", "/v1/rounds/{round_number}/proof"): SITE,
    ("GET", "/v1/rounds/{round_number}/extract"): SITE,
    ("GET", "/v1/rounds/{round_number}/open-report"): SITE,
    ("GET", "/v1/rounds/{round_number}/copy"): SITE,
    ("GET", "/v1/rounds/{round_number}/lost-blobs"): SITE,
    ("PUT", "/v1/rounds/{round_number}/lost-blobs/{digest}"): SITE,
    ("GET", "/v1/recovery/rounds"): SITE,
    ("PUT", "/v1/recovery/rounds/{round_number}"): SITE,
    ("GET", "/v1/readers"): MEMBERS,
    ("GET", "/v1/cosignatures"): MEMBERS,
    ("PUT", "/v1/cosignature"): {"auditor"},
    ("GET", "/v1/node-urls"): MEMBERS,
    ("GET", "/v1/time"): MEMBERS,
    ("GET", "/v1/capacity"): MEMBERS,
    ("GET", "/v1/progress"): MEMBERS,
    ("GET", "/v1/member"): MEMBERS,
    ("POST", "/v1/member/key"): MEMBERS,
    ("POST", "/v1/rounds/{round_number}/commitment"): SITE,
    ("PUT", "/v1/rounds/{round_number}/payload"): SITE,
    ("PUT", "/v1/rounds/{round_number}/answers/{exchange_index}"): SITE,
    ("GET", "/v1/rounds/{round_number}/submission"): SITE,
    ("POST", "/v1/rounds/{round_number}/late-answers"): SITE,
    ("POST", "/v1/rounds/{round_number}/late-transcript"): SITE,
    ("GET", "/v1/admin/members"): STATUS_READERS,
    ("GET", "/v1/admin/backup-state"): STATUS_READERS,
    ("GET", "/v1/admin/settings"): STATUS_READERS,
    ("GET", "/v1/status"): MONITORS,
    ("GET", "/v1/readers/history"): MEMBERS,
    ("GET", "/v1/admin/events"): STATUS_READERS,
    ("GET", "/v1/admin/proposals"): STATUS_READERS,
    ("POST", "/v1/admin/approvals"): ADMINISTRATOR,
    ("POST", "/v1/admin/rejections"): ADMINISTRATOR,
    ("GET", "/v1/admin/request-hash"): ADMINISTRATOR,
    ("POST", "/v1/admin/adoptions"): ADMINISTRATOR,
    ("POST", "/v1/admin/organizations"): ADMINISTRATOR,
    ("GET", "/v1/status/members"): STATUS_READERS,
    ("GET", "/v1/status/error-reports"): STATUS_READERS,
    ("PUT", "/v1/error-report"): SITE,
    ("PUT", "/v1/admin/members"): ADMINISTRATOR,
    ("PUT", "/v1/admin/settings"): ADMINISTRATOR,
    ("PUT", "/v1/admin/config"): ADMINISTRATOR,
    ("PUT", "/v1/trust"): MEMBERS,
    ("GET", "/v1/admin/keys"): STATUS_READERS,
    ("POST", "/v1/admin/keys/requests"): ADMINISTRATOR,
    ("POST", "/v1/admin/keys/first-root"): ADMINISTRATOR,
    ("GET", "/v1/admin/nodes"): STATUS_READERS,
    ("GET", "/v1/admin/nodes/storage"): ADMINISTRATOR,
    ("PUT", "/v1/admin/nodes"): ADMINISTRATOR,
    ("POST", "/v1/admin/rounds/{round_number}/abort"): ADMINISTRATOR,
    ("PUT", "/v1/admin/assets"): ADMINISTRATOR,
    ("POST", "/v1/admin/revocations"): ADMINISTRATOR,
    ("POST", "/v1/admin/member-barrier"): ADMINISTRATOR,
    ("POST", "/v1/admin/reinstatements"): ADMINISTRATOR,
    ("POST", "/v1/log/sync"): MEMBERS,
    ("POST", "/v1/log/entries"): MEMBERS,
    ("GET", "/v1/discontinuities"): MEMBERS,
    ("POST", "/v1/recovery/revisions"): MEMBERS,
    ("PUT", "/v1/recovery/weights/{digest}"): MEMBERS,
    ("GET", "/v1/status/recovery"): STATUS_READERS,
    ("GET", "/v1/admin/discontinuity"): ADMINISTRATOR,
    ("POST", "/v1/admin/discontinuity"): ADMINISTRATOR,
}
TOKEN_TARGETS = [
    "/metrics",
    *(f"/dashboard{page}" for page in ("", "/rounds", "/rounds/1", "/sites", "/site?name=site")),
]
UNAUTHENTICATED_CALLERS = ["unknown key", "revoked site", "revoked administrator", "replaced auditor"]


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[BlockingPool]:
    with start_pool(tmp_path_factory.mktemp("access"), create_definition(local_steps=20, quorum=2), 3) as pool:
        yield pool


@pytest.fixture(scope="module")
def keys(pool: BlockingPool) -> dict[str, SigningKey]:
    """The keys by caller. Round 1 is open."""
    names = ["site", "other site", "auditor", "viewer", *UNAUTHENTICATED_CALLERS[1:]]
    directories = {name: pool.add_member(name, "--role", name.split()[-1]) for name in names}
    keys = {name: load_credentials(directory).key for name, directory in directories.items()}
    pool.run_command("revoke", "revoked site", "revoked administrator")
    pool.run_command("rotate-key", member_directory=directories["replaced auditor"])
    pool.open_round()
    return keys | {"administrator": pool.credentials.key, "unknown key": SigningKey.generate()}


def send_signed(pool: BlockingPool, key: SigningKey, method: str, target: str, body: bytes = b"") -> tuple[int, str]:
    claim = RequestClaim(pool.credentials.identity.pool_id, method, target, hash_bytes(body))
    return pool.send_request(method, target, build_authorization(key, claim), body)


def test_table_lists_every_signed_endpoint() -> None:
    assert {(route.method, route.path) for route in ROUTES} <= SIGNED_ENDPOINTS.keys()


@pytest.mark.parametrize(("method", "path"), SIGNED_ENDPOINTS)
def test_signed_endpoint(pool: BlockingPool, keys: dict[str, SigningKey], method: str, path: str) -> None:
    config = pool.call_api(lambda client: client.get_settings()).config
    round_number = 0 if "{digest}/" in path else 9 if "abort" in path else 1
    target = path.format(
        round_number=round_number, number=0, exchange_index=0, kind=config.kind, digest=config.digest, size=config.size
    )
    body = b"" if method == "GET" else b"{}"  # Invalid everywhere, so an admitted write changes nothing.
    statuses = {
        name: send_signed(pool, keys[name], method, target, body)[0] for name in (*MEMBERS, *UNAUTHENTICATED_CALLERS)
    }
    statuses["none"] = pool.send_request(method, target, None, body)[0]
    allowed = SIGNED_ENDPOINTS[method, path]
    refused = {name for name, status in statuses.items() if status == 401}
    if path == "/v1/log/entries":  # Any key may return a log that the pool has signed.
        assert refused == {"none"}
    elif "/lost-blobs" in path:  # A revoked site may return its own deltas.
        assert refused == {"none", *UNAUTHENTICATED_CALLERS} - {"revoked site"}
    else:
        assert refused == {"none", *UNAUTHENTICATED_CALLERS}
    assert {name for name, status in statuses.items() if status == 403} == MEMBERS - allowed
    assert all(statuses[name] in (200, 204, 400, 404, 409) for name in allowed)


@pytest.mark.parametrize("target", TOKEN_TARGETS)
def test_token_endpoint(pool: BlockingPool, keys: dict[str, SigningKey], target: str) -> None:
    statuses = {"none": pool.send_request("GET", target)[0]}
    for name in (*MEMBERS, *UNAUTHENTICATED_CALLERS):
        token = create_read_token(keys[name], pool.credentials.identity.pool_id, int(time.time()) + 600)
        statuses[name] = pool.send_request("GET", target, f"Bearer {token}")[0]
    viewer_status = 200 if target in ("/metrics", "/dashboard", "/dashboard/rounds") else 403
    assert statuses == {"site": 403, "viewer": viewer_status} | dict.fromkeys(STATUS_READERS, 200) | dict.fromkeys(
        ["none", *UNAUTHENTICATED_CALLERS], 401
    )


def test_only_health_checks_answer_without_credentials(pool: BlockingPool, keys: dict[str, SigningKey]) -> None:
    assert pool.send_request("GET", "/health") == (200, "alive\n")
    assert pool.send_request("GET", "/ready") == (200, "ready\n")
    assert pool.send_request("POST", "/v1/join", None, b"{}")[0] == 401
    for key in (keys["unknown key"], keys["revoked site"]):
        assert send_signed(pool, key, "POST", "/v1/join", encode_message({"token": "0" * 64}))[0] == 401


def test_site_cannot_write_as_another(pool: BlockingPool, keys: dict[str, SigningKey]) -> None:
    record = pool.call_api(lambda client: client.get_round()).record.message
    size = get_payload_size(pool.definition.config.model, pool.definition.config.recipe)
    commitment = Commitment(1, hash_message(record), 0, "other site", "1" * 64, size, "2" * 64)
    target = "/v1/rounds/1/commitment"
    for signer in ("site", "other site"):  # Its own signature, and one that it has copied.
        body = encode_message(keys[signer].sign_message(commitment))
        assert send_signed(pool, keys["site"], "POST", target, body)[0] == 403
    assert send_signed(pool, keys["other site"], "GET", "/v1/rounds/1/submission")[0] == 404

    assert send_signed(pool, keys["other site"], "POST", target, body)[0] == 200
    assert send_signed(pool, keys["site"], "PUT", "/v1/rounds/1/payload", bytes(size))[0] == 404
    status, text = send_signed(pool, keys["other site"], "GET", "/v1/rounds/1/submission")
    assert (status, json.loads(text)["upload_offset"], json.loads(text)["receipt"]) == (200, 0, None)


def test_open_round_does_not_reveal_its_secret(pool: BlockingPool, keys: dict[str, SigningKey]) -> None:
    secret_hash = pool.call_api(lambda client: client.get_round()).record.message.secret_hash
    token = create_read_token(keys["administrator"], pool.credentials.identity.pool_id, int(time.time()) + 600)
    texts = [pool.send_request("GET", target, f"Bearer {token}")[1] for target in TOKEN_TARGETS]
    for method, path in SIGNED_ENDPOINTS:
        if method == "GET" and "{digest}/" not in path:
            texts.append(send_signed(pool, keys["administrator"], method, path.format(round_number=1))[1])
    texts += [pool.cluster.get_log_path(index).read_text() for index in range(3)]
    digests = set(re.findall("[0-9a-f]{64}", "\n".join(texts)))
    assert secret_hash in digests
    assert secret_hash not in set(map(hash_round_secret, digests))
    node_secrets = NodeDirectory(pool.directory / "pool/node-0").load_secrets()
    assert not digests & {
        load_node_keys(pool.directory / "pool/node-0").data_key.secret.hex(),
        read_signing_seed(pool.directory / "pool/node-0"),
        node_secrets.peer_token,
        *(key.seed.hex() for key in keys.values()),
    }


def test_private_files_are_owner_only(pool: BlockingPool, keys: dict[str, SigningKey]) -> None:
    patterns = ("**/credentials.json", "invitations/*", "pool/authority/*", "pool/node-*/keys/*")
    for pattern in patterns:
        assert {path.stat().st_mode & 0o077 for path in pool.directory.glob(pattern)} == {0}, pattern


@pytest.mark.parametrize("port_name", ["peer_port", "control_port", "supervisor_port", "etcd_peer_port"])
def test_internal_port_needs_a_node_certificate(pool: BlockingPool, port_name: str) -> None:
    node_directory = pool.directory / "pool/node-0"
    port = getattr(load_settings(node_directory).address, port_name)

    def connect_to_port(context: ssl.SSLContext) -> None:
        with context.wrap_socket(socket.create_connection(("127.0.0.1", port)), server_hostname="127.0.0.1") as stream:
            # In TLS 1.3 the client learns of a refused certificate at its first read. An admitted one just waits.
            stream.settimeout(2)
            with suppress(TimeoutError):
                if not stream.recv(1):
                    raise ConnectionResetError

    connect_to_port(NodeDirectory(node_directory).create_node_client_context())
    site_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    site_context.load_verify_locations(NodeDirectory(node_directory).node_ca_path)
    with pytest.raises((ssl.SSLError, ConnectionError)):
        connect_to_port(site_context)
