"""``coframe site confirm-root`` and ``coframe pool confirm-root``."""

import re
from pathlib import Path

import click

from coframe.cli.client import run_with_options
from coframe.cli.network import load_network_settings
from coframe.client.credentials import CREDENTIALS_FILE_NAME, NEXT_CREDENTIALS_FILE_NAME, confirm_root, load_credentials
from coframe.client.transport import ClientOptions, PoolClient
from coframe.protocol.errors import CoframeError
from coframe.protocol.trust import TrustChain
from coframe.site.notices import NoticeKind, save_notice


def confirm_fingerprint(directory: Path, fingerprint: str) -> None:
    if not re.fullmatch(r"[0-9a-f]{64}", digits := re.sub(r"[\s:]", "", fingerprint).lower()):
        raise CoframeError(f"the fingerprint is {fingerprint!r}, expected 64 hexadecimal digits")
    is_joining = not (directory / CREDENTIALS_FILE_NAME).exists() and (directory / NEXT_CREDENTIALS_FILE_NAME).exists()
    credentials = load_credentials(
        directory, file_name := NEXT_CREDENTIALS_FILE_NAME if is_joining else CREDENTIALS_FILE_NAME
    )

    async def fetch_chain(options: ClientOptions) -> TrustChain | None:
        async with PoolClient(credentials, options) as client:
            return await client.fetch_trust_chain()

    if (chain := run_with_options(load_network_settings(directory), credentials.identity, fetch_chain)) is None:
        raise CoframeError("the pool has no root key yet; its administrator must run `coframe pool upgrade`")
    if digits not in chain.list_fingerprints():
        raise CoframeError(
            f"no root of the pool has the fingerprint {digits}, so nothing was confirmed. Check it with the "
            "administrator: if it is right, another machine is answering in place of the pool"
        )
    confirm_root(credentials, chain, digits, file_name)
    if is_joining:
        click.echo(f"Confirmed the root of pool {chain.pool_id[:16]}. Now repeat `coframe site join`.")
        return
    save_notice(directory, NoticeKind.ROOT, None)
    click.echo(f"Confirmed the root of pool {chain.pool_id[:16]}. A running site continues by itself.")
