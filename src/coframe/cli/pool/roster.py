"""Read a CSV roster as a spreadsheet or a person saves it."""

import csv
import difflib
import io
import re
import unicodedata
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import msgspec

from coframe.protocol.config_files import ConfigError, read_text_file, suggest_nearest
from coframe.protocol.members import MemberName, Role, find_name_defect

MAX_ROSTER_BYTES = 16 << 20
MAX_ROSTER_ENTRIES = 20_000
MAX_TITLE_ROWS = 20
DELIMITERS = ",;\t|"

COLUMN_ALIASES = {
    "name": ("sitename", "membername", "participantname", "name", "site", "member", "participant", "operator"),
    "role": ("role",),
    "public_key": ("publickey", "pubkey"),
    "organization": tuple(
        word + suffix
        for word in ("organization", "organisation", "org", "company", "operator")
        for suffix in ("", "name")
    ),
}
"""Header cells in lowercase, without spaces and punctuation."""
# As an organization, one of these would merge unrelated sites.
PLACEHOLDERS = ("na", "none", "null", "nan", "unknown", "tbd", "same", "ditto")
ROLE_ALIASES = {role.value: role for role in Role} | {"admin": Role.ADMINISTRATOR}

Row = tuple[int, list[str]]  # A line number and the stripped cells.


@dataclass(frozen=True)
class RosterEntry:
    name: str
    role: Role | None = None  # None makes a new member a site, and keeps the role of an existing one.
    public_key: str | None = None  # None if the member gets an invitation.
    organization: str | None = None  # None makes a new member its own, and keeps that of an existing one.


def normalize_name(name: str) -> str:
    """Return ``name`` in NFC with single spaces, so that two spellings that look equal are equal."""
    return " ".join(unicodedata.normalize("NFC", name).replace("\u200b", "").replace("\ufeff", "").split())


def _parse_name(name: str, subject: str) -> str:
    name = normalize_name(name)
    try:
        msgspec.convert(name, MemberName)
    except (msgspec.ValidationError, UnicodeError) as error:
        raise ConfigError(f"the {subject} is {name[:200]!r}, expected 1 to 128 printable characters") from error
    if (defect := find_name_defect(name)) is not None:
        raise ConfigError(defect)
    if not any(character.isalnum() for character in name):
        raise ConfigError(f"the {subject} {name!r} has no letter or digit")
    return name


def parse_entry(name: str, role: str | None, public_key: str | None, organization: str | None = None) -> RosterEntry:
    name, organization = _parse_name(name, "name"), _parse_name(organization, "organization") if organization else None
    if organization and _simplify_header(organization) in PLACEHOLDERS:
        raise ConfigError(f"the organization {organization!r} looks like a placeholder; give its name, or leave it out")
    if role and role.casefold() not in ROLE_ALIASES:
        raise ConfigError(f"unknown role {role!r}, {suggest_nearest(role, map(str, Role))}")
    if public_key and not re.fullmatch("[0-9a-fA-F]{64}", public_key):
        raise ConfigError(f"the public key is {public_key!r}, expected 64 hexadecimal digits")
    return RosterEntry(
        name, ROLE_ALIASES[role.casefold()] if role else None, public_key.lower() if public_key else None, organization
    )


def load_roster(
    path: Path, default_role: str | None = None, default_organization: str | None = None
) -> list[RosterEntry]:
    """Return the entries below the header row. Columns other than those of ``COLUMN_ALIASES`` are ignored."""
    text = read_text_file(path, MAX_ROSTER_BYTES)
    try:
        return _parse_roster(text, {"role": default_role, "organization": default_organization})
    except ConfigError as error:
        raise ConfigError(f"{path}: {error}") from error


def _parse_roster(text: str, defaults: dict[str, str | None]) -> list[RosterEntry]:
    delimiter, header_line, header = _find_header(text)
    columns = _map_columns(header)
    entries: list[RosterEntry] = []
    first_lines: dict[str, int] = {}
    for line_number, cells in _read_rows(text, delimiter):
        if line_number <= header_line or cells == header:
            continue
        try:
            entry = _parse_row(cells, len(header), columns, defaults)
            for value in filter(None, (entry.name.casefold(), entry.public_key)):
                if first_lines.setdefault(value, line_number) != line_number:
                    raise ConfigError(f"{entry.name!r} repeats the name or the key of line {first_lines[value]}")
        except ConfigError as error:
            raise ConfigError(f"line {line_number}: {error}") from error
        entries.append(entry)
        if len(entries) > MAX_ROSTER_ENTRIES:
            raise ConfigError(f"the roster has more than the limit of {MAX_ROSTER_ENTRIES} members")
    if not entries:
        raise ConfigError(f"no member follows the header on line {header_line}, or the 'name' column is missing")
    return entries


def _parse_row(
    cells: list[str], column_count: int, columns: dict[str, int], defaults: dict[str, str | None]
) -> RosterEntry:
    values = {column: cells[index] for column, index in columns.items() if index < len(cells)}
    name = values.get("name", "")
    if "\n" in name or "\r" in name:
        raise ConfigError(f"the name {name[:200]!r} contains a line break")
    if re.fullmatch(r"(grand |sub)?totals?:?( \d+)?", name, re.IGNORECASE):
        raise ConfigError(f"{name!r} looks like a summary row; delete it, or enroll that member by name")
    if "role" not in columns and name.casefold() in ROLE_ALIASES:
        # The role "site" in the first row reads as the header of a name column.
        raise ConfigError(f"{name!r} is a role, so the 'name' column is missing; use a header such as: name,role")
    if len(cells) > column_count:
        raise ConfigError(f"the row has {len(cells)} cells and the header {column_count}; quote a name with a comma")
    role, organization = (values.get(column) or defaults[column] for column in ("role", "organization"))
    return parse_entry(name, role, values.get("public_key"), organization)


def _read_rows(text: str, delimiter: str) -> Iterator[Row]:
    """Yield the rows that are neither empty nor ``#`` comments, without their trailing empty cells."""
    reader = csv.reader(io.StringIO(text, newline=""), delimiter=delimiter, skipinitialspace=True, strict=True)
    line_number = 1
    try:
        for raw_cells in reader:
            cells = [cell.strip() for cell in raw_cells]
            while cells and not cells[-1]:
                cells.pop()
            if cells and not cells[0].startswith("# "):
                yield line_number, cells
            line_number = reader.line_num + 1
    except csv.Error as error:
        raise ConfigError(f"line {line_number}: invalid CSV: {error}") from error


def _simplify_header(cell: str) -> str:
    return re.sub(r"[\W_]", "", cell.casefold())


def _find_header(text: str) -> tuple[str, int, list[str]]:
    """Return the delimiter, line number and cells of the first of the early rows with the most known columns."""
    candidates: list[tuple[str, int, list[str]]] = []
    errors: list[ConfigError] = []
    for delimiter in DELIMITERS:
        try:
            for _, (line_number, cells) in zip(range(MAX_TITLE_ROWS), _read_rows(text, delimiter), strict=False):
                if _score_header(cells):
                    candidates.append((delimiter, line_number, cells))
        except ConfigError as error:
            errors.append(error)
    if not candidates:
        raise ConfigError(
            f"none of the first {MAX_TITLE_ROWS} rows is a header with a 'name' column; "
            "add a first line such as: name,role" + (f" ({errors[0]})" if len(errors) == len(DELIMITERS) else "")
        )
    return max(candidates, key=lambda candidate: (_score_header(candidate[2]), -candidate[1], len(candidate[2])))


def _score_header(cells: list[str]) -> int:
    """Return 0 unless ``cells`` has a name column. A column's own name counts more than an alias."""
    simplified = [_simplify_header(cell) for cell in cells]
    # "site" is also a role, so in a later cell it marks a header only beside another known column.
    if {"role", *COLUMN_ALIASES["organization"]}.isdisjoint(simplified):
        simplified[1:] = [cell for cell in simplified[1:] if cell != "site"]
    known_columns = [column for column, indices in _match_columns(simplified).items() if indices]
    return 2 * len(known_columns) + ("name" in simplified) if "name" in known_columns else 0


def _match_columns(simplified: list[str]) -> dict[str, list[int]]:
    """Return the indices of the cells that can be each column.

    "operator" is the name if no other cell is, and else the organization if no other cell is.
    """
    matches = {
        column: [index for index, cell in enumerate(simplified) if cell in aliases and cell != "operator"]
        for column, aliases in COLUMN_ALIASES.items()
    }
    column = "organization" if matches["name"] else "name"
    matches[column] = matches[column] or [index for index, cell in enumerate(simplified) if cell == "operator"]
    return matches


def _map_columns(header: list[str]) -> dict[str, int]:
    simplified = [_simplify_header(cell) for cell in header]
    columns: dict[str, int] = {}
    for column, matches in _match_columns(simplified).items():
        spellings = {_simplify_header(column), column.replace("z", "s")}
        exact_matches = [index for index in matches if simplified[index] in spellings]
        if len(exact_matches or matches) > 1:
            names = " and ".join(repr(header[index]) for index in matches)
            raise ConfigError(f"the columns {names} could each be {column!r}; give that name to exactly one")
        if matches:
            columns[column] = (exact_matches or matches)[0]
            continue
        # An ignored misspelling would enroll an auditor as a site, invite a member that has a key, or split an
        # organization.
        for cell in difflib.get_close_matches(COLUMN_ALIASES[column][0], simplified, n=1, cutoff=0.75):
            raise ConfigError(f"unknown column {header[simplified.index(cell)]!r}, did you mean {column!r}?")
    return columns
