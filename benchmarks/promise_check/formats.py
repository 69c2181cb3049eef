"""Hashes, signatures and the outer step, as ``docs/formats`` specifies them."""

import base64
import json
import re
from itertools import repeat
from pathlib import Path
from typing import Any

import numpy as np
from blake3 import blake3
from cryptography.exceptions import InvalidSignature, InvalidTag
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305

from coframe.protocol import vrf

Json = dict[str, Any]

MAX_WEIGHT = 32767 << 12


def derive_digest(domain: str, *parts: bytes) -> str:
    hasher = blake3(derive_key_context=f"coframe v1 {domain}")
    for part in parts:
        hasher.update(len(part).to_bytes(8, "little") + part)
    return hasher.hexdigest()


def derive_challenge_seed(secret: str, hashes: list[str]) -> str:
    """``hashes`` are those of the commitment and the earlier answers. The VRF itself is checked against its RFC."""
    key = derive_digest("challenge key", bytes.fromhex(secret))
    message = derive_digest("challenge input", *map(bytes.fromhex, hashes))
    return vrf.compute_output(vrf.create_proof(bytes.fromhex(key), bytes.fromhex(message)))[:32].hex()


def verify_region_seed(region_keys: list[str], hashes: list[str], proof: str) -> str:
    """Return the seed that ``proof`` proves under the record's ``region_keys``."""
    message = bytes.fromhex(derive_digest("challenge input", *map(bytes.fromhex, hashes)))
    parts = [bytes.fromhex(proof[160 * index : 160 * (index + 1)]) for index in range(len(region_keys))]
    outputs = [
        vrf.verify_proof(bytes.fromhex(key), message, part) for key, part in zip(region_keys, parts, strict=True)
    ]
    return derive_digest("region seed", *outputs)


def encode_message(message: Json) -> bytes:
    return json.dumps(message, sort_keys=True, separators=(",", ":"), ensure_ascii=False).encode()


def hash_message(type_name: str, message: Json) -> str:
    return derive_digest(type_name, encode_message(message))


def sign_message(type_name: str, message: Json, seed: str) -> Json:
    key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(seed))
    return {"message": message, "signature": key.sign(bytes.fromhex(hash_message(type_name, message))).hex()}


def derive_from_digests(domain: str, *digests: str) -> str:
    return derive_digest(domain, *map(bytes.fromhex, digests))


def list_tree_levels(digests: list[str]) -> list[list[str]]:
    levels = [[derive_from_digests("tree leaf", digest) for digest in digests]]
    while len(level := levels[-1]) > 1:
        pairs = (level[index : index + 2] for index in range(0, len(level), 2))
        levels.append([derive_from_digests("tree node", *pair) if len(pair) == 2 else pair[0] for pair in pairs])
    return levels


def compute_tree_root(digests: list[str]) -> str:
    top_node = "".join(list_tree_levels(digests)[-1])
    return derive_from_digests("tree root", len(digests).to_bytes(8, "little").hex(), top_node)


def prove_inclusion(digests: list[str], digest: str) -> Json:
    index, levels = digests.index(digest), enumerate(list_tree_levels(digests))
    siblings = [node for height, level in levels for node in level[index >> height ^ 1 :][:1]]
    return {"leaf_index": index, "siblings": siblings}


def hash_accepted(commitment_hashes: list[str], version: int) -> str:
    if version == 1:
        return derive_from_digests("accepted commitments", *commitment_hashes)
    return compute_tree_root(commitment_hashes)


def derive_quorum(policy: Json, roster_size: int) -> int:
    return int(max(policy["quorum"], policy.get("quorum_percent", 0) * roster_size // 100))


def is_signed_by(type_name: str, signed: Json, public_key: str) -> bool:
    digest = bytes.fromhex(hash_message(type_name, signed["message"]))
    try:
        Ed25519PublicKey.from_public_bytes(bytes.fromhex(public_key)).verify(bytes.fromhex(signed["signature"]), digest)
    except InvalidSignature:
        return False
    return True


def list_signers(type_name: str, signed: Json) -> set[str]:
    """Return the keys whose signatures of the message are valid."""
    signatures = signed.get("other_signatures", {}) | {signed["signer"]: signed["signature"]}
    return {key for key, value in signatures.items() if is_signed_by(type_name, signed | {"signature": value}, key)}


def list_key_regions(pool: str, chain: Json) -> dict[str, str]:
    """Return the region of each key that has been valid, or no key if ``chain`` does not follow from the pool's ID."""

    def is_signed_by_any(type_name: str, signed: Json, public_keys: list[str]) -> bool:
        return not list_signers(type_name, signed).isdisjoint(public_keys)

    origin, roots, key_set = chain["origin"], chain["roots"], chain["key_set"]["message"]
    root_keys = [[keys["signing_key"] for keys in root["message"]["keys"]] for root in roots]
    first_hash = hash_message("RootStatement", roots[0]["message"])
    is_valid = (
        (hash_message("PoolOrigin", origin), origin["root_hash"]) == (pool, first_hash)
        and all(map(is_signed_by_any, repeat("RootStatement"), roots, [root_keys[0], *root_keys]))
        and is_signed_by_any("KeySet", chain["key_set"], root_keys[-1])
    )
    regions = {node["keys"]["signing_key"]: node["region"] for node in key_set["nodes"] if node["keys"]}
    regions |= {key: revoked["region"] for key, revoked in key_set["revoked_keys"].items() if revoked["region"]}
    return regions if is_valid else {}


def read_node_signer(node_directory: Path) -> tuple[str, Json]:
    """Return the seed of the node's key, and the fields that name it in a signature."""
    seed = json.loads((node_directory / "signing/key.json").read_bytes())["content"]["seeds"][0]
    chain = json.loads((node_directory / "signing/trust.json").read_bytes())["content"]
    public_key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(seed)).public_key().public_bytes_raw().hex()
    return seed, {"signer": public_key, "trust_version": [len(chain["roots"]), chain["key_set"]["message"]["number"]]}


def sign_as_nodes(type_name: str, message: Json, node_directories: list[Path]) -> Json:
    (seed, fields), *others = map(read_node_signer, node_directories)
    signatures = {item["signer"]: sign_message(type_name, message, key)["signature"] for key, item in others}
    return sign_message(type_name, message, seed) | fields | ({"other_signatures": signatures} if others else {})


def read_data_keys(node_directory: Path) -> list[str]:
    seed, fields = read_node_signer(node_directory)
    key_set = json.loads((node_directory / "signing/trust.json").read_bytes())["content"]["key_set"]["message"]
    key = X25519PrivateKey.from_private_bytes(bytes.fromhex(derive_from_digests("encryption key", seed)))
    suite = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.CHACHA20_POLY1305)
    sealed = base64.b64decode(key_set["sealed_secrets"][fields["signer"]])
    data_keys: list[str] = json.loads(suite.decrypt(sealed, key, b"coframe v1 key set secrets"))["data_keys"]
    return data_keys


def decrypt_log_entry(entry: Json, data_key: str) -> bytes | None:
    """Return the compressed and padded private part, or None if ``data_key`` is not the entry's."""
    key, ciphertext = derive_from_digests("record encryption", data_key), base64.b64decode(entry["ciphertext"])
    try:
        return ChaCha20Poly1305(bytes.fromhex(key)).decrypt(ciphertext[:12], ciphertext[12:], b"log entry")
    except InvalidTag:
        return None


def _decode_section(section: bytes, count: int) -> list[int]:
    codewords: dict[str, int] = {}
    value, previous_length = -1, 0
    for length, symbol in sorted((length, symbol) for symbol, length in enumerate(section[:256]) if length):
        value, previous_length = value + 1 << length - previous_length, length
        codewords[f"{value:0{length}b}"] = (symbol + 128) % 256 - 128
    codes, offset, pattern = [], 272, re.compile("|".join(codewords))
    for size in np.frombuffer(section, "<u4", 4, 256).tolist():
        bits = np.unpackbits(np.frombuffer(section, np.uint8, size, offset), bitorder="little") + ord("0")
        codes += [codewords[word] for word in pattern.findall(bits.tobytes().decode())[: -(-count // 4)]]
        offset += size
    return codes[:count]


def apply_update(base_weights: bytes, update: bytes) -> bytes:
    weights, offset = np.frombuffer(base_weights, "<i4").astype(np.int64), 0
    for part in np.split(weights, range(1 << 17, len(weights), 1 << 17)):
        size, *steps = np.frombuffer(update, "<u4", 1 - (-len(part) >> 14), offset).tolist()
        codes = _decode_section(update[offset + 4 + 4 * len(steps) : offset + size], len(part))
        part += np.repeat(steps, 1 << 14)[: len(part)] * codes
        offset += size
    return bytes(np.clip(weights, -MAX_WEIGHT, MAX_WEIGHT).astype("<i4"))
