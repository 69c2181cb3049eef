import pickle
import tracemalloc

import msgspec
import pytest

from coframe.protocol.api import SubmissionStatus
from coframe.protocol.encoding import decode_message, derive_bytes, encode_message, hash_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.releases import RELEASE, describe_mismatch, parse_release
from coframe.protocol.rounds import Receipt, Refusal, RoundReport
from coframe.protocol.tolerant_decoding import decode_tolerantly
from tests.release import vectors


def add_fields(value):
    """Add two fields, which sort first and last, to each message in ``value``."""
    if isinstance(value, list):
        return list(map(add_fields, value))
    if not isinstance(value, dict):
        return value
    is_table = value.keys() <= {"south"}  # The standings, the penalties and the comparisons.
    return {key: add_fields(item) for key, item in value.items()} | ({} if is_table else {"a b": [{"c": 1}], "z": None})


@pytest.mark.parametrize("report", [vectors.REPORT, vectors.REPORT_2])
def test_unknown_fields_stay_under_the_hash(report):
    received = encode_message(add_fields(msgspec.json.decode(encode_message(report))))
    with pytest.raises(RefusalError, match="unknown field"):
        decode_message(received, RoundReport)
    decoded = decode_tolerantly(received, RoundReport)
    assert encode_message(decoded) == received
    assert hash_message(decoded) == derive_bytes("RoundReport", received).hex()
    assert decoded == report and report == decoded
    assert decoded.record.config in {report.record.config}


def test_messages_that_differ_in_an_unknown_field_are_unequal():
    fields = msgspec.to_builtins(vectors.RECEIPT)
    first, second = (decode_tolerantly(encode_message(fields | {"added": value}), Receipt) for value in (1, 2))
    assert first != second


@pytest.mark.parametrize(
    ("data", "expected"),
    [
        (b'{"added":1,"upload_offset":-1}', "upload_offset"),
        (b'{"added":1,"receipt":{"message":{"version":9}}}', f"version is 9, expected at most 6 in release {RELEASE}"),
        (b"<html>", "malformed"),
    ],
)
def test_invalid_known_fields_are_refused(data, expected):
    with pytest.raises(RefusalError, match=expected):
        decode_tolerantly(data, SubmissionStatus)


def test_unknown_reason_code_keeps_its_text():
    received = b'{"message":"m","reason":"future_code"}'
    refusal = decode_message(received, Refusal)
    assert encode_message(refusal) == received
    assert refusal.reason == "future_code" and refusal.reason not in list(Reason)
    assert pickle.loads(pickle.dumps(refusal)) == refusal
    with pytest.raises(RefusalError):
        decode_message(received.replace(b"future_code", b"<b>"), Refusal)


def test_mismatch_names_both_releases_and_the_older_side():
    assert describe_mismatch(RELEASE) == ""
    common = f"and this machine runs {RELEASE}, so upgrade Coframe on"
    assert describe_mismatch("0.10.0").endswith(f"0.10.0 {common} this machine")
    assert describe_mismatch(None).endswith(f"0.2.0 or older {common} the nodes")
    assert parse_release("0.3.1rc1") and not parse_release("=cmd()") and not parse_release("1.2.3" * 9)


def test_description_of_an_invalid_body_does_not_decode_it():
    body = b"[" + b"[[[[[[[[]]]]]]]]," * 50_000 + b'{"version": 9}]'
    tracemalloc.start()
    try:
        with pytest.raises(RefusalError, match="the format version is 9"):
            decode_message(memoryview(body), Receipt)
        assert tracemalloc.get_traced_memory()[1] < len(body)
    finally:
        tracemalloc.stop()


def test_optional_reply_keeps_unknown_fields_and_refuses_other_content():
    received = encode_message(add_fields(msgspec.json.decode(encode_message(vectors.REPORT))))
    assert encode_message(decode_tolerantly(received, RoundReport | None)) == received
    with pytest.raises(RefusalError, match="RoundReport"):
        decode_tolerantly(b"[]", RoundReport | None)
