"""What the reply to a failed request discloses."""

from aiohttp.test_utils import make_mocked_request

from coframe.node.api.application import translate_errors
from coframe.protocol.encoding import decode_message
from coframe.protocol.errors import Reason
from coframe.protocol.rounds import Refusal
from coframe.storage.metadata.checksums import append_checksum, verify_value


async def test_reply_does_not_name_a_damaged_record():
    async def read_damaged_member(_request):
        verify_value("members/north", b"x" + append_checksum("members/north", b"{}"))

    reply = await translate_errors(make_mocked_request("GET", "/v1/round"), read_damaged_member)
    refusal = decode_message(reply.body, Refusal)
    assert refusal.reason == Reason.UNAVAILABLE
    assert "damaged" in refusal.message and "north" not in refusal.message
