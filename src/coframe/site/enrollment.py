"""Joining a pool and replacing a member's key. A new key is durable before the pool hears of it."""

from collections.abc import Awaitable, Callable
from pathlib import Path

from coframe.protocol.api import KeyRotation
from coframe.protocol.errors import CoframeError, Reason, RefusalError
from coframe.protocol.members import Member, PoolIdentity
from coframe.protocol.signatures import SigningKey
from coframe.site.credentials import (
    CREDENTIALS_FILE_NAME,
    Credentials,
    load_credentials,
    lock_credentials,
    save_credentials,
)
from coframe.site.invitations import Invitation
from coframe.site.key_recovery import recover_key, save_certificate
from coframe.site.transport import ClientOptions, PoolClient
from coframe.storage.files import fsync_directory

NEXT_CREDENTIALS_FILE_NAME = "credentials.next.json"


async def join_pool(
    directory: Path,
    invitation: Invitation,
    options: ClientOptions | None = None,
    check_pool: Callable[[PoolClient], Awaitable[None]] | None = None,
) -> Member:
    """Redeem ``invitation`` with a new key. After an interruption, a second call continues with the same key.

    ``check_pool`` runs before the credentials are activated, so the call can also be repeated after it has raised.
    """
    if (directory / CREDENTIALS_FILE_NAME).exists():
        current = load_credentials(directory)
        if (current.identity.public_key, current.name) != (invitation.identity.public_key, invitation.name):
            raise CoframeError(
                f"{directory} belongs to {current.name!r} in pool {current.identity.public_key[:16]}, but the "
                f"invitation is for {invitation.name!r} in pool {invitation.identity.public_key[:16]}; "
                "choose another directory"
            )
    credentials = _prepare_next_credentials(directory, invitation.identity, invitation.name)
    async with PoolClient(credentials, options) as client:
        member = await client.join_pool(invitation.token)
        if check_pool is not None:
            await check_pool(client)
        await save_certificate(client, directory)
    _activate_next_credentials(directory)
    return member


async def rotate_key(directory: Path, options: ClientOptions | None = None) -> Member:
    """Replace the member's key. After an interruption, a second call completes the same rotation."""
    current = load_credentials(directory)
    following = _prepare_next_credentials(directory, current.identity, current.name)
    rotation = KeyRotation(current.identity.public_key, current.name, following.key.public_key)
    try:
        async with PoolClient(current, options) as client:
            await recover_key(client, directory)
            await client.request("POST", "/v1/member/key", Member, following.key.sign_message(rotation))
    except RefusalError as error:
        # The current key is refused if an earlier attempt has already replaced it.
        if error.reason != Reason.UNAUTHENTICATED:
            raise
    async with PoolClient(following, options) as client:
        member = await client.get_member()
        await save_certificate(client, directory)
    _activate_next_credentials(directory)
    return member


def _prepare_next_credentials(directory: Path, identity: PoolIdentity, name: str) -> Credentials:
    key = SigningKey.generate()
    if (directory / NEXT_CREDENTIALS_FILE_NAME).exists():
        earlier = load_credentials(directory, NEXT_CREDENTIALS_FILE_NAME)
        if (earlier.identity.public_key, earlier.name) == (identity.public_key, name):
            key = earlier.key
    credentials = Credentials(identity, name, key)
    save_credentials(directory, credentials, NEXT_CREDENTIALS_FILE_NAME)
    return credentials


def _activate_next_credentials(directory: Path) -> None:
    with lock_credentials(directory):
        (directory / NEXT_CREDENTIALS_FILE_NAME).replace(directory / CREDENTIALS_FILE_NAME)
    fsync_directory(directory)
