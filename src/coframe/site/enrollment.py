"""Joining a pool and replacing a member's key. A new key is durable before the pool hears of it."""

from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager
from pathlib import Path

from msgspec import UNSET
from msgspec.structs import replace

from coframe.client.credentials import (
    CREDENTIALS_FILE_NAME,
    Credentials,
    load_credentials,
    lock_credentials,
    save_credentials,
)
from coframe.client.log_file import LOG_FILE_NAMES, LogFile
from coframe.client.transport import ClientOptions, PoolClient
from coframe.client.witness import store_log
from coframe.protocol.api import KeyRotation
from coframe.protocol.errors import CoframeError, Reason, RefusalError
from coframe.protocol.members import Member, PoolIdentity, Role
from coframe.protocol.pool_log import WitnessLog
from coframe.protocol.signatures import SigningKey
from coframe.site.invitations import Invitation
from coframe.site.state import read_state
from coframe.storage.async_locks import wait_for_file_lock
from coframe.storage.files import PRIVATE_DIRECTORY_MODE, create_directory, fsync_directory

NEXT_CREDENTIALS_FILE_NAME = "credentials.next.json"
KEY_CHANGE_LOCK_FILE_NAME = ".coframe-key-change.lock"


def _lock_key_change(directory: Path) -> AbstractAsyncContextManager[None]:
    """Give one process at a time ``credentials.next.json``, which can be the only copy of the member's key."""
    return wait_for_file_lock(directory / KEY_CHANGE_LOCK_FILE_NAME)


def _read_stored_log(directory: Path, role: Role) -> WitnessLog | None:
    """A site that has lost its log abstains, as its daemon does."""
    if role not in LOG_FILE_NAMES:
        return None
    return LogFile(directory, role, role is Role.SITE and read_state(directory).has_had_log).read_log()


async def join_pool(
    directory: Path,
    invitation: Invitation,
    options: ClientOptions | None = None,
    check_pool: Callable[[PoolClient], Awaitable[None]] | None = None,
) -> Member:
    """Redeem ``invitation`` with a new key. After an interruption, a second call continues with the same key.

    ``check_pool`` runs before the credentials are activated, so the call can also be repeated after it has raised.
    """
    create_directory(directory, PRIVATE_DIRECTORY_MODE)
    async with _lock_key_change(directory):
        current = load_credentials(directory) if (directory / CREDENTIALS_FILE_NAME).exists() else None
        if current and (current.identity.pool_id, current.name) != (invitation.identity.pool_id, invitation.name):
            raise CoframeError(
                f"{directory} belongs to {current.name!r} in pool {current.identity.pool_id[:16]}, but the "
                f"invitation is for {invitation.name!r} in pool {invitation.identity.pool_id[:16]}; "
                "choose another directory"
            )

        async def redeem_invitation(credentials: Credentials) -> Member:
            async with PoolClient(credentials, options) as client:
                if credentials.identity.root_fingerprint is UNSET:  # The invitation precedes `pool upgrade`.
                    await client.update_trust_root()  # An unconfirmed root must leave the invitation unused.
                log = _read_stored_log(directory, invitation.role)
                member = await client.join_pool(invitation.token, bool(invitation.is_key_seed), log)
                if check_pool is not None:
                    await check_pool(client)
                await store_log(client, directory, member.role)
            return member

        has_earlier_key = current is not None and (directory / NEXT_CREDENTIALS_FILE_NAME).exists()
        try:
            member = await redeem_invitation(_prepare_next_credentials(directory, invitation.identity, invitation.name))
        except RefusalError as error:
            if current is None or error.reason != Reason.UNAUTHENTICATED:
                raise
            # An earlier call may have activated its key, for which the pool accepts the invitation again.
            member = await redeem_invitation(current)
            if not has_earlier_key:  # The pool can still receive the request of an interrupted rotation.
                (directory / NEXT_CREDENTIALS_FILE_NAME).unlink()
            return member
        _activate_next_credentials(directory)
    return await rotate_key(directory, options) if has_earlier_key else member


async def rotate_key(directory: Path, options: ClientOptions | None = None) -> Member:
    """Replace the member's key. After an interruption, a second call completes the same rotation.

    An earlier call's key that the pool never received is replaced in turn, since copies of the directory may have it.
    """
    load_credentials(directory)  # Fails before a lock file is created.
    async with _lock_key_change(directory):
        current, has_earlier_key = load_credentials(directory), (directory / NEXT_CREDENTIALS_FILE_NAME).exists()
        following = _prepare_next_credentials(directory, current.identity, current.name)
        rotation = KeyRotation(current.identity.pool_id, current.name, following.key.public_key)
        try:
            async with PoolClient(current, options) as client:
                await client.request("POST", "/v1/member/key", Member, following.key.sign_message(rotation))
        except RefusalError as error:
            # The current key is refused if an earlier attempt has already replaced it.
            if error.reason != Reason.UNAUTHENTICATED:
                raise
            has_earlier_key = False
        member = await _activate_accepted_key(directory, following, options)
    return await rotate_key(directory, options) if has_earlier_key else member


async def complete_key_change(directory: Path, options: ClientOptions | None = None) -> bool:
    """Activate the key of an interrupted join or rotation, if the pool has it. Return whether it did."""
    if not (directory / NEXT_CREDENTIALS_FILE_NAME).exists():
        return False
    async with _lock_key_change(directory):
        if not (directory / NEXT_CREDENTIALS_FILE_NAME).exists():
            return False
        current, following = load_credentials(directory), load_credentials(directory, NEXT_CREDENTIALS_FILE_NAME)
        if (current.identity.pool_id, current.name) != (following.identity.pool_id, following.name):
            return False
        try:
            await _activate_accepted_key(directory, following, options)
        except RefusalError as error:
            if error.reason != Reason.UNAUTHENTICATED:
                raise
            return False
    return True


async def _activate_accepted_key(directory: Path, following: Credentials, options: ClientOptions | None) -> Member:
    async with PoolClient(following, options) as client:
        member = await client.get_member()
        await store_log(client, directory, member.role)
    _activate_next_credentials(directory)
    return member


def _prepare_next_credentials(directory: Path, identity: PoolIdentity, name: str) -> Credentials:
    key = SigningKey.generate()
    if (directory / NEXT_CREDENTIALS_FILE_NAME).exists():
        earlier = load_credentials(directory, NEXT_CREDENTIALS_FILE_NAME)
        if (earlier.identity.pool_id, earlier.name) == (identity.pool_id, name):
            key = earlier.key
            identity = replace(
                identity, root_fingerprint=identity.root_fingerprint or earlier.identity.root_fingerprint
            )
    credentials = Credentials(identity, name, key)
    save_credentials(directory, credentials, NEXT_CREDENTIALS_FILE_NAME)
    return credentials


def _activate_next_credentials(directory: Path) -> None:
    with lock_credentials(directory):
        (directory / NEXT_CREDENTIALS_FILE_NAME).replace(directory / CREDENTIALS_FILE_NAME)
    fsync_directory(directory)
