"""Joining a pool and replacing a member's key. A new key is durable before the pool hears of it."""

from collections.abc import Awaitable, Callable, Sequence
from contextlib import AbstractAsyncContextManager, suppress
from pathlib import Path

from msgspec import UNSET
from msgspec.structs import replace

from coframe.client.credentials import (
    CREDENTIALS_FILE_NAME,
    NEXT_CREDENTIALS_FILE_NAME,
    PREVIOUS_KEYS_FILE_NAME,
    Credentials,
    list_previous_credentials,
    load_credentials,
    lock_credentials,
    save_credentials,
    save_previous_key,
)
from coframe.client.log_file import LOG_FILE_NAMES, LogFile
from coframe.client.original_directory import write_claim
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

KEY_CHANGE_LOCK_FILE_NAME = ".coframe-key-change.lock"


def _lock_key_change(directory: Path) -> AbstractAsyncContextManager[None]:
    """Give one process at a time ``credentials.next.json``, which can be the only copy of the member's key."""
    return wait_for_file_lock(directory / KEY_CHANGE_LOCK_FILE_NAME)


def _read_stored_log(directory: Path, role: Role) -> WitnessLog | None:
    """A site that has lost its log abstains, as its daemon does."""
    if role not in LOG_FILE_NAMES:
        return None
    return LogFile(directory, role, role is Role.SITE and read_state(directory).has_had_log).read_log()


async def _answer_recovery(client: PoolClient, directory: Path, role: Role, current: Credentials | None) -> None:
    """Promise with the key of an interrupted join, which the pool may have enrolled, and which no daemon uses yet."""
    if current and any(item.key.seed == current.key.seed for item in list_previous_credentials(current)):
        return  # The key is that of a rotation, so the daemon answers, and has the weights to supply.
    if role is Role.ADMINISTRATOR and current is None:
        write_claim(directory, client.credentials.identity.pool_id)
    with suppress(CoframeError):  # The join reports what keeps it from the pool.
        await store_log(client, directory, role)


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
                if is_repeated and credentials is not current and log is not None and not log.is_abstaining:
                    await _answer_recovery(client, directory, invitation.role, current)
                member = await client.join_pool(invitation.token, bool(invitation.is_key_seed), log)
                if check_pool is not None:
                    await check_pool(client)
                if member.role is Role.ADMINISTRATOR:  # A new key has acknowledged nothing in another directory.
                    write_claim(directory, credentials.identity.pool_id, replaces_claim=credentials is not current)
                await store_log(client, directory, member.role)
            return member

        is_repeated = (directory / NEXT_CREDENTIALS_FILE_NAME).exists()
        has_earlier_key = current is not None and is_repeated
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
        (directory / PREVIOUS_KEYS_FILE_NAME).unlink(missing_ok=True)  # They are of another enrollment.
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
        save_previous_key(directory)
        # Every key is refused if an earlier attempt has already replaced the current one.
        has_earlier_key &= await _request_rotation([current, *list_previous_credentials(current)], following, options)
        member = await _activate_accepted_key(directory, following, options)
    return await rotate_key(directory, options) if has_earlier_key else member


async def _request_rotation(
    candidates: Sequence[Credentials], following: Credentials, options: ClientOptions | None
) -> bool:
    """Replace whichever key of ``candidates`` the pool has by that of ``following``. Return False if it has none."""
    rotation = KeyRotation(following.identity.pool_id, following.name, following.key.public_key)
    for credentials in {item.key.public_key: item for item in candidates}.values():
        try:
            async with PoolClient(credentials, options) as client:
                await client.request("POST", "/v1/member/key", Member, following.key.sign_message(rotation))
            return True
        except RefusalError as error:
            if error.reason != Reason.UNAUTHENTICATED:
                raise
    return False


async def complete_key_change(directory: Path, options: ClientOptions | None = None) -> bool:
    """Call it once the pool has refused the key. Return whether the pool now has the key in ``directory``.

    It activates the key of an interrupted join or rotation, or repeats a rotation that a recovery has abandoned.
    """
    if await _complete_interrupted_change(directory, options):
        return True
    if not (directory / PREVIOUS_KEYS_FILE_NAME).exists():
        return False
    async with _lock_key_change(directory):
        current = load_credentials(directory)
        for previous in list_previous_credentials(current):
            if previous.key.seed != current.key.seed and await _is_enrolled(previous, options):
                # The nodes' disks may still list the abandoned key as used.
                following = _prepare_next_credentials(directory, current.identity, current.name)
                save_previous_key(directory)
                await _request_rotation([previous], following, options)
                await _activate_accepted_key(directory, following, options)
                return True
    return False


async def _is_enrolled(credentials: Credentials, options: ClientOptions | None) -> bool:
    try:
        async with PoolClient(credentials, options) as client:
            await client.get_member()
    except RefusalError as error:
        if error.reason != Reason.UNAUTHENTICATED:
            raise
        return False
    return True


async def _complete_interrupted_change(directory: Path, options: ClientOptions | None) -> bool:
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
