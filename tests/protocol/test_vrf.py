import pytest
from nacl import bindings

from coframe.protocol import vrf
from coframe.protocol.errors import IntegrityError

# The secret key, public key, input, proof and output of examples 16 and 17 in RFC 9381, appendix B.3.
VECTORS = [
    [
        "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60",
        "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a",
        "",
        "8657106690b5526245a92b003bb079ccd1a92130477671f6fc01ad16f26f723f26f8a57ccaed74ee1b190bed1f479d97"
        "27d2d0f9b005a6e456a35d4fb0daab1268a1b0db10836d9826a528ca76567805",
        "90cf1df3b703cce59e2a35b925d411164068269d7b2d29f3301c03dd757876ff"
        "66b71dda49d2de59d03450451af026798e8f81cd2e333de5cdf4f3e140fdd8ae",
    ],
    [
        "4ccd089b28ff96da9db6c346ec114e0f5b8a319f35aba624da8cf6ed4fb8a6fb",
        "3d4017c3e843895a92b70aa74d1b7ebc9c982ccf2ec4968cc0cd55f12af4660c",
        "72",
        "f3141cd382dc42909d19ec5110469e4feae18300e94f304590abdced48aed5933bf0864a62558b3ed7f2fea45c92a465"
        "301b3bbf5e3e54ddf2d935be3b67926da3ef39226bbc355bdc9850112c8f4b02",
        "eb4440665d3891d668e7e0fcaf587f1b4bd7fbfe99d0eb2211ccec90496310eb"
        "5e33821bc613efb94db5e5b54c70a848a0bef4553a41befc57663b56373a5031",
    ],
]
SECRET_KEY, PUBLIC_KEY, MESSAGE, PROOF, _ = map(bytes.fromhex, VECTORS[1])
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
IDENTITY = (1).to_bytes(32, "little")
POINT_OF_ORDER_2 = (2**255 - 20).to_bytes(32, "little")


@pytest.mark.parametrize("vector", VECTORS)
def test_vector_of_the_rfc(vector):
    secret_key, public_key, message, proof, output = map(bytes.fromhex, vector)
    assert (vrf.derive_public_key(secret_key), vrf.create_proof(secret_key, message)) == (public_key, proof)
    assert vrf.verify_proof(public_key, message, proof) == vrf.derive_output(secret_key, message) == output


def test_every_changed_bit_is_refused():
    data = PUBLIC_KEY + MESSAGE + PROOF
    for bit_index in range(8 * len(data)):
        changed = (int.from_bytes(data) ^ 1 << bit_index).to_bytes(len(data))
        with pytest.raises(IntegrityError):
            vrf.verify_proof(changed[:32], changed[32:33], changed[33:])


@pytest.mark.parametrize(
    "proof",
    [
        b"",
        PROOF[:-1],
        PROOF + b"\0",
        bytes(vrf.PROOF_SIZE),
        PROOF[:48] + (int.from_bytes(PROOF[48:], "little") + GROUP_ORDER).to_bytes(32, "little"),
        bindings.crypto_core_ed25519_add(PROOF[:32], POINT_OF_ORDER_2) + PROOF[32:],
    ],
)
def test_malformed_proof_is_refused(proof):
    with pytest.raises(IntegrityError):
        vrf.verify_proof(PUBLIC_KEY, MESSAGE, proof)


def test_key_of_small_order_is_refused():
    """The proof satisfies the equations for the secret scalar 0, whose output is the same for every input."""
    nonce, point = (5).to_bytes(32, "little"), vrf._hash_to_curve(IDENTITY, MESSAGE)
    challenge = vrf._hash_points(
        IDENTITY, point, IDENTITY, vrf._multiply_base(nonce), vrf._multiply_point(nonce, point)
    )
    with pytest.raises(IntegrityError):
        vrf.verify_proof(IDENTITY, MESSAGE, IDENTITY + challenge + nonce)
