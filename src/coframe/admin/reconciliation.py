"""The administrator's side of a recovery."""

import secrets

from msgspec.structs import replace

from coframe.client.transport import PoolClient
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.pool_log import Discontinuity
from coframe.protocol.recovery import DISCONTINUITY_PATH, NO_OTHER_DISKS_PARAMETER, RECOVERY_STATUS_PATH, RecoveryStatus
from coframe.protocol.signatures import Signer

DISCONTINUITY_ATTEMPT_COUNT = 5  # A site can supply a later log between the read and the write.


async def fetch_recovery_status(client: PoolClient) -> RecoveryStatus:
    return await client.request("GET", RECOVERY_STATUS_PATH, RecoveryStatus)


async def declare_discontinuity(client: PoolClient, root_signer: Signer, has_no_other_disks: bool) -> Discontinuity:
    """Let the pool continue from the newest log that it has, without its missing witnesses."""
    target = f"{DISCONTINUITY_PATH}?{NO_OTHER_DISKS_PARAMETER}={has_no_other_disks:d}"
    remaining_count = DISCONTINUITY_ATTEMPT_COUNT
    while True:
        proposed = await client.request("GET", DISCONTINUITY_PATH, Discontinuity)
        discontinuity = replace(proposed, epoch=replace(proposed.epoch, nonce=secrets.token_hex(32)))
        try:
            await client.request("POST", target, object, root_signer.sign_message(discontinuity))
            return discontinuity
        except RefusalError as error:
            if error.reason is not Reason.CONFLICT or not (remaining_count := remaining_count - 1):
                raise
