"""A site keeps working when the nodes run a later release, which adds reply fields and reason codes."""

import msgspec
import pytest
from aiohttp import web
from msgspec.structs import asdict

from coframe.protocol.encoding import encode_message
from coframe.protocol.errors import CoframeError
from coframe.protocol.record_rules import RecordRules
from coframe.protocol.releases import RELEASE
from coframe.protocol.rounds import Refusal
from coframe.site.evidence import load_evidence
from coframe.site.state import read_history
from tests.site import mock_node, mock_pool
from tests.site.test_client import run_audited_round

LATER_RELEASE = "9.0.0"


def add_field(message):
    """Return ``message`` in a type of the same name, and so of the same hash domain, with one more field."""
    base = type(message)
    later_type = msgspec.defstruct(base.__name__, [("later_field", tuple[int, ...], (1, 2))], bases=(base,))
    return later_type(**asdict(message))


@pytest.fixture(autouse=True)
def later_replies(monkeypatch, nodes):
    for node in nodes:
        node.release = LATER_RELEASE

    def build_reply(message, status=200):
        fields = msgspec.to_builtins(message)
        body = encode_message(fields | {"later_field": {"a": None}} if isinstance(fields, dict) else fields)
        return web.Response(body=body, status=status)

    monkeypatch.setattr(mock_node, "build_reply", build_reply)


async def test_fields_added_to_replies_and_signed_messages(pool, nodes, create_site, monkeypatch, tmp_path):
    targets = [(mock_pool, name) for name in ("RoundRecord", "Receipt", "Verdict")]
    for owner, name in (*targets, (RecordRules, "build_revision"), (RecordRules, "build_result")):
        create = getattr(owner, name)
        monkeypatch.setattr(owner, name, lambda *args, create=create, **kwargs: add_field(create(*args, **kwargs)))
    for _ in range(2):  # The second client reads the signed messages back from the site's directory.
        async with create_site() as site:
            entry = await run_audited_round(pool, site)
            assert (entry.error_code, entry.verdict.refusal) == (None, None)
            assert site.weights.digest == pool.revisions[-1].weights.digest
    assert b"later_field" in encode_message(read_history(tmp_path).entries[-1].receipt)
    assert not load_evidence(tmp_path)


async def test_unknown_reason_for_a_skipped_round(pool, nodes, create_site, monkeypatch, tmp_path):
    with monkeypatch.context() as patch:
        patch.setattr(mock_pool, "Refusal", lambda _, message: Refusal("later_reason", message))
        async with create_site() as site:
            await run_audited_round(pool, site, is_published=False)
    async with create_site() as site:
        assert (await run_audited_round(pool, site)).revision == 1
    assert [entry.skip and entry.skip.reason for entry in read_history(tmp_path).entries] == ["later_reason", None]


@pytest.mark.parametrize(("status", "expected_code"), [(503, None), (409, "later_reason")])
async def test_unknown_reason_for_a_request(pool, nodes, create_site, status, expected_code):
    """The HTTP status says whether to retry."""
    refused_targets = []
    refusal_count = len(nodes) // 2 + 1 if expected_code else 1  # A permanent refusal needs a majority of the nodes.

    async def refuse_first_commitment(point, request):
        if point == "commitment" and len(refused_targets) < refusal_count:
            refused_targets.append(request.path)
            if expected_code and len(refused_targets) == refusal_count:
                pool.end_round(is_published=False)
            error_type = web.HTTPServiceUnavailable if status == 503 else web.HTTPConflict
            raise error_type(text=encode_message(Refusal("later_reason", "not now")).decode())

    for node in nodes:
        node.on_point = refuse_first_commitment
    async with create_site() as site:
        assert (await run_audited_round(pool, site)).error_code == expected_code
        assert (await run_audited_round(pool, site)).verdict.refusal is None
    assert refused_targets


@pytest.mark.parametrize("part", ["recipe", "audit"])
async def test_configuration_with_an_unknown_setting_is_declined(pool, nodes, create_site, part):
    config = pool.config
    pool.config = msgspec.structs.replace(config)
    msgspec.structs.force_setattr(pool.config, part, add_field(getattr(config, part)))
    async with create_site() as site:
        pool.open_round()
        expected = (
            f"declines .*later_field.* {LATER_RELEASE} and this machine runs {RELEASE}, so upgrade .* this machine"
        )
        with pytest.raises(CoframeError, match=expected):
            await site.run_round()
        assert not pool.received_commitments
        pool.end_round(is_published=False)
        pool.config = config
        assert (await run_audited_round(pool, site)).verdict.refusal is None
