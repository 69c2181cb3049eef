"""Hashes, signatures and the outer step, as ``docs/formats`` specifies them."""

import base64
import json
import re
from typing import Any

import numpy as np
from blake3 import blake3
from cryptography.exceptions import InvalidSignature, InvalidTag
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305

from coframe.protocol import vrf

Json = dict[str, Any]

BLOCK_WEIGHT_COUNT = 256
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


def decrypt_checkpoint(encrypted: Json, seed: str) -> bytes | None:
    """Return the padded encoding, or None if ``seed`` is not the pool's private key."""
    key = bytes.fromhex(derive_from_digests("checkpoint key", seed, encrypted["tag"]))
    try:
        return ChaCha20Poly1305(key).decrypt(bytes(12), base64.b64decode(encrypted["ciphertext"]), None)
    except InvalidTag:
        return None


def apply_update(base_weights: bytes, update: bytes, bit_count: int) -> bytes:
    base = np.frombuffer(base_weights, "<i4").astype(np.int64)
    blocks = np.frombuffer(update, "<u4").reshape(-1, 1 + 8 * bit_count).astype(np.int64)
    words = blocks[:, 1:].reshape(-1, bit_count, 8)
    codes = np.zeros((len(blocks), BLOCK_WEIGHT_COUNT // 8, 8), np.int64)
    for position in range(32 * bit_count):
        codes[:, position // bit_count] |= (words[:, position // 32] >> position % 32 & 1) << position % bit_count
    steps = (codes.reshape(len(blocks), -1) - (2 ** (bit_count - 1) - 1)) * blocks[:, :1]
    return bytes(np.clip(base + steps.ravel()[: len(base)], -MAX_WEIGHT, MAX_WEIGHT).astype("<i4"))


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


def apply_chunked_update(base_weights: bytes, update: bytes) -> bytes:
    """The update of format version 3."""
    weights, offset = np.frombuffer(base_weights, "<i4").astype(np.int64), 0
    for part in np.split(weights, range(1 << 17, len(weights), 1 << 17)):
        size, *steps = np.frombuffer(update, "<u4", 1 - (-len(part) >> 14), offset).tolist()
        codes = _decode_section(update[offset + 4 + 4 * len(steps) : offset + size], len(part))
        part += np.repeat(steps, 1 << 14)[: len(part)] * codes
        offset += size
    return bytes(np.clip(weights, -MAX_WEIGHT, MAX_WEIGHT).astype("<i4"))
