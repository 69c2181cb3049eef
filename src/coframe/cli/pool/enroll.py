"""``coframe pool enroll``."""

import asyncio
import re
import shlex
import sys
from collections.abc import Awaitable, Iterable, Mapping, Sequence
from pathlib import Path

import click
from msgspec import UNSET, Struct
from msgspec.structs import astuple, replace

from coframe.admin.node_changes import fetch_node_status
from coframe.cli.addresses import DEFAULT_FIRST_PORT, parse_address
from coframe.cli.client import change_members, run_with_log
from coframe.cli.output import print_json, print_table, write_csv
from coframe.cli.pool.invitation_seed import SEED_FILE_NAME, hold_invitation_seed
from coframe.cli.pool.roster import RosterEntry, load_roster, parse_entry
from coframe.client.transport import PoolClient
from coframe.protocol.api import hash_invitation_key
from coframe.protocol.encoding import derive_bytes, encode_message, hash_bytes
from coframe.protocol.errors import CoframeError, Reason, RefusalError
from coframe.protocol.members import Member, Role, has_enrollment, hash_replaced_members
from coframe.protocol.nodes import format_url
from coframe.protocol.signatures import SigningKey
from coframe.replay.names import format_names
from coframe.site.invitations import Invitation, save_invitations


class Enrollment(Struct, frozen=True):
    name: str
    role: Role
    outcome: str
    invitation: str | None  # The path of a new invitation file.
    organization: str


class _PendingApprovalError(RefusalError):
    """Like any error, it keeps the invitations' seed, so that a repeated command makes the same proposals."""

    def __init__(self, messages: Iterable[str], enrollments: Sequence[Enrollment]) -> None:
        super().__init__(Reason.APPROVAL_REQUIRED, "\n".join(messages))
        self.enrollments = enrollments


def enroll_members(
    name: str | None,
    credentials: Path,
    roster_path: Path | None,
    role: str | None,
    organization: str | None,
    public_key: str | None,
    output_directory: Path,
    is_reissue: bool,
    hosts: Sequence[str],
    csv_path: Path | None,
    as_json: bool,
) -> None:
    if name is not None and roster_path is None:
        if name.lower().endswith(".csv") and Path(name).is_file():
            raise CoframeError(f"{name} is a file; to enroll the members in it, use --roster {shlex.quote(name)}")
        entries = [parse_entry(name, role, public_key, organization)]
    elif roster_path is not None and name is None and public_key is None:
        entries = load_roster(roster_path, role, organization)
        _warn_of_empty_organizations(entries)
    else:
        raise CoframeError("give either a name, with or without --public-key, or --roster")
    addresses = [parse_address(host, DEFAULT_FIRST_PORT) for host in hosts]

    def write_outcomes(enrollments: Sequence[Enrollment]) -> None:
        if csv_path is not None:
            write_csv(csv_path, Enrollment.__struct_fields__, map(astuple, enrollments))

    try:
        enrollments = run_with_log(
            credentials,
            lambda client: _enroll_entries(client, entries, output_directory, is_reissue, addresses),
            withdraws_keys=lambda _: is_reissue,
        )
    except _PendingApprovalError as error:
        write_outcomes(error.enrollments)
        raise
    write_outcomes(enrollments)
    if as_json:
        print_json(enrollments)
        return
    rows = [
        (*astuple(item)[:-1], None if item.organization == item.name else item.organization) for item in enrollments
    ]
    print_table(["Name", "Role", "Outcome", "Invitation", "Organization"], rows)
    if any(enrollment.invitation for enrollment in enrollments):
        click.echo("Send each invitation over a private channel. Its member redeems it with `coframe site join`.")


def _warn_of_empty_organizations(entries: Sequence[RosterEntry]) -> None:
    """A spreadsheet saves a merged cell only in its first row."""
    sites = [entry for entry in entries if entry.role in (None, Role.SITE)]
    if 0 < len(names := [entry.name for entry in sites if entry.organization is None]) < len(sites):
        click.echo(
            f"warning: the roster gives no organization for {format_names(names)}; a new site is then its own", err=True
        )


async def _enroll_entries(
    client: PoolClient,
    entries: Sequence[RosterEntry],
    output_directory: Path,
    is_reissue: bool,
    addresses: Sequence[tuple[str, int]],
    seed: bytes = b"",
) -> list[Enrollment]:
    """Enroll the entries that are new. A repeated call changes nothing, so an interrupted one can be rerun."""
    existing = {member.name.casefold(): member for member in await client.list_members()}
    for entry in entries:
        if is_reissue and entry.name == client.credentials.name:
            raise CoframeError(f"{entry.name!r} is the caller; use `coframe pool rotate-key` to replace its key")
        _check_entry(entry, existing.get(entry.name.casefold()), is_reissue)
    has_invitations = any(
        entry.public_key is None and (is_reissue or entry.name.casefold() not in existing) for entry in entries
    )
    if not seed and (has_invitations or (output_directory / SEED_FILE_NAME).exists()):
        with hold_invitation_seed(output_directory) as seed:  # The run that held it may have changed the members.
            return await _enroll_entries(client, entries, output_directory, is_reissue, addresses, seed)

    _, node_status = await asyncio.gather(client.update_trust_root(), fetch_node_status(client))
    identity, node_set = client.credentials.current_identity, node_status.node_set
    tls = identity.ca_certificate is not None
    if addresses:
        identity = replace(identity, node_urls=tuple(format_url(host, port, tls) for host, port in addresses))
    elif node_set.generation > 0 or not set(identity.node_urls).isdisjoint(node_set.list_api_urls(tls)):
        identity = replace(identity, node_urls=node_set.list_api_urls(tls))
    changes: list[Member] = []
    invitations: dict[str, Invitation] = {}
    enrollments: list[Enrollment] = []
    moves: dict[str, str] = {}
    for entry in entries:
        previous, path, invitation_hash = existing.get(entry.name.casefold()), None, None
        role = entry.role or (previous.role if previous else Role.SITE)
        organization = entry.organization or (previous.organization if previous else UNSET)
        shown_organization = organization or entry.name
        if previous is not None and shown_organization != (previous.organization or entry.name):
            moves[entry.name] = shown_organization
        if previous is not None and not is_reissue:
            state = "revoked" if previous.is_revoked else "enrolled" if previous.public_key else "invited"
            outcome = "organization changed" if entry.name in moves else f"already {state}"
            enrollments.append(Enrollment(entry.name, role, outcome, None, shown_organization))
            continue
        if entry.public_key is None:
            # ``previous`` has the hash of the invitation that a reissue replaces, so the new token differs from it.
            parts = identity.pool_id.encode(), entry.name.encode(), encode_message(previous) if previous else b""
            token = derive_bytes("invitation token", seed, role.encode(), *parts, length=32)
            path = output_directory / _format_file_name(entry.name)
            if (other := invitations.get(path.name)) is not None:
                raise CoframeError(f"{entry.name!r} and {other.name!r} would share the file {path}; change one name")
            invitations[path.name] = Invitation(identity, entry.name, role, token.hex(), is_key_seed=True)
            invitation_hash = hash_invitation_key(SigningKey(token).public_key)
        reinstated_round = previous.reinstated_round if previous else 0
        changes.append(
            Member(
                entry.name, role, entry.public_key, invitation_hash, False, reinstated_round, organization=organization
            )
        )
        outcome, invitation = ("invited", str(path)) if path else ("enrolled", None)
        enrollments.append(Enrollment(entry.name, role, outcome, invitation, shown_organization))
    if invitations:  # The files come first: a member whose token was lost could not join.
        save_invitations(output_directory, invitations)
    proposed_names, approval_errors = set[str](), list[RefusalError]()

    async def send_change(request: Awaitable[None], names: Iterable[str]) -> None:
        try:
            await request
        except RefusalError as error:
            if error.reason is not Reason.APPROVAL_REQUIRED:
                raise
            proposed_names.update(names)
            approval_errors.append(error)

    for batch in await client.split_members(changes):
        expected = {member.name: member for member in existing.values()}
        await send_change(put_enrollments(client, expected, batch), (member.name for member in batch))
    moves = {name: moves[name] for name in moves if name not in proposed_names}  # That proposal has the organization.
    for pairs in filter(None, await client.split_members(list(moves.items()))):
        await send_change(change_members(client, "POST", "/v1/admin/organizations", dict(pairs)), dict(pairs))
    enrollments = [replace(item, outcome="proposed") if item.name in proposed_names else item for item in enrollments]
    if approval_errors:
        raise _PendingApprovalError((error.message for error in approval_errors), enrollments)
    return enrollments


async def put_enrollments(client: PoolClient, expected: Mapping[str, Member], pending: Sequence[Member]) -> None:
    """Store ``pending``, unless an administrator has changed one of their records in ``expected``.

    A node writes a long list in several transactions. If it is interrupted, the hash of all replaced records no longer
    matches, so the remaining members are sent with their own hash.
    """
    while pending:
        try:
            previous_hash = hash_replaced_members(expected, pending)
            await change_members(client, "PUT", "/v1/admin/members", pending, previous=previous_hash)
            return
        except RefusalError as error:
            if error.reason != Reason.CONFLICT:
                raise
            current = {member.name: member for member in await client.list_members()}
            remaining = [member for member in pending if not has_enrollment(current.get(member.name), member)]
            if len(remaining) == len(pending):
                raise
            pending = remaining


def _check_entry(entry: RosterEntry, member: Member | None, is_reissue: bool) -> None:
    if member is None:
        return
    if member.name != entry.name:
        raise CoframeError(f"{entry.name!r} differs only in letter case from the member {member.name!r}")
    if not is_reissue and entry.role not in (None, member.role):
        raise CoframeError(f"{entry.name!r} has the role {member.role}, not {entry.role}; --reissue changes it")
    if not is_reissue and entry.public_key not in (None, member.public_key):
        raise CoframeError(f"{entry.name!r} is enrolled without the key {entry.public_key}; --reissue changes it")


def _format_file_name(name: str) -> str:
    """Return a file name that is safe on any file system. The hash separates names with the same letters."""
    encoding = sys.getfilesystemencoding()
    encodable_name = name.lower().encode(encoding, "replace").decode(encoding)
    stem = "-".join(re.findall(r"[^\W_]+", encodable_name))[:40].rstrip("-") or "member"
    return f"{stem}-{hash_bytes(name.encode())[:16]}.json"
