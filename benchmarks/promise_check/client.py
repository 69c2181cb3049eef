"""A member's HTTP client, as ``docs/api.md`` specifies it."""

import http.client
import json
import ssl
import time
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .formats import sign_message

REQUEST_TIMEOUT_S = 10
ATTEMPTS_PER_NODE = 40


class MemberClient:
    """Keeps the key that ``directory`` held at construction, also after a rotation."""

    def __init__(self, directory: Path, authority_path: Path | None = None, node_urls: list[str] | None = None) -> None:
        credentials = json.loads((directory / "credentials.json").read_bytes())
        self.pool: str = credentials["identity"]["public_key"]
        self.node_urls: list[str] = node_urls or credentials["identity"]["node_urls"]
        self._node_index = 0  # Of the last successful reply.
        self._tls = ssl.create_default_context(cadata=credentials["identity"]["ca_certificate"])
        if authority_path is not None:
            self.trust_authority(authority_path)
        self.set_member(credentials["name"], credentials["private_key"])

    def trust_authority(self, path: Path) -> None:
        self._tls.load_verify_locations(path)

    def set_member(self, name: str, key_seed: str) -> None:
        self.name, self.key_seed = name, key_seed
        key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(self.key_seed))
        self.public_key = key.public_key().public_bytes_raw().hex()

    def send_request(
        self, target: str, node_index: int = 0, method: str = "GET", body: bytes = b"", byte_range: str | None = None
    ) -> tuple[int, bytes]:
        """Return the status and the body. The status is 0 if the connection failed."""
        body_hash = blake3(body).hexdigest()
        claim = {"pool": self.pool, "method": method, "target": target, "body_hash": body_hash, "version": 1}
        signature = sign_message("RequestClaim", claim, self.key_seed)["signature"]
        headers = {"Authorization": f"Coframe {self.public_key} {signature} {body_hash}"}
        if byte_range is not None:
            headers["Range"] = byte_range
        address = urlsplit(self.node_urls[node_index]).netloc
        connection = http.client.HTTPSConnection(address, timeout=REQUEST_TIMEOUT_S, context=self._tls)
        try:
            connection.request(method, target, body, headers)
            response = connection.getresponse()
            if response.status == 429:
                time.sleep(0.5)
                return self.send_request(target, node_index, method, body, byte_range)
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error).encode()
        finally:
            connection.close()

    def get_json(self, target: str) -> Any:
        """Return the first successful reply of any node."""
        for _ in range(len(self.node_urls) * ATTEMPTS_PER_NODE):
            status, body = self.send_request(target, self._node_index)
            if status == 200:
                return json.loads(body)
            self._node_index = (self._node_index + 1) % len(self.node_urls)
            time.sleep(0.2)
        raise ConnectionError(f"GET {target} returned {status} {body!r}, expected 200")
