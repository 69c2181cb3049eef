from pathlib import Path

import pytest

from coframe.cli.pool.roster import MAX_ROSTER_ENTRIES, RosterEntry, load_roster
from coframe.protocol.config_files import ConfigError
from coframe.protocol.members import Role

KEY = "ab" * 32
EXPECTED = [
    RosterEntry("Müller, Söhne", Role.SITE),
    RosterEntry("Audit Partners", Role.AUDITOR, KEY),
    RosterEntry("007", Role.SITE),
]
CLEAN = f'name,role,public_key\n"Müller, Söhne",site,\nAudit Partners,auditor,{KEY}\n007,,\n'
SEMICOLONS = f"name;role;public_key\nMüller, Söhne;site;\nAudit Partners;auditor;{KEY}\n007;;\n"

VARIANTS = {
    "clean": CLEAN,
    "byte order mark and CRLF": "\ufeff" + CLEAN.replace("\n", "\r\n"),
    "CR": CLEAN.replace("\n", "\r"),
    "no final newline": CLEAN.rstrip(),
    "semicolons": SEMICOLONS,
    "separator line": "sep=;\n" + SEMICOLONS,
    "tabs": SEMICOLONS.replace(";", "\t"),
    "title rows": "Pool members, March\nOperator,Sodalis\n,,\n" + CLEAN,
    "empty rows": CLEAN.replace("\n", "\n\n,,\n"),
    "trailing separators": CLEAN.replace("\n", ",,\n"),
    "comment": CLEAN + "# left the pool in May\n",
    "repeated header": CLEAN + "name,role,public_key\n",
    "letter case": CLEAN.replace("name,role,public_key", "Site Name,ROLE,Public Key")
    .replace("auditor", "Auditor")
    .replace(KEY, KEY.upper()),
    "padding": SEMICOLONS.replace(";", " ; ").replace("Audit P", "Audit\u00a0 P"),
    "decomposed accents": CLEAN.replace("ü", "u\u0308"),
    "other columns and order": f"id;Role;contact;Site;pubkey\n1;;a@b.c;Müller, Söhne\n2;auditor;;Audit Partners;{KEY}\n"
    "3;site;;007;\n",
}


def load_text(directory: Path, text: str, encoding: str = "utf-8") -> list[RosterEntry]:
    (directory / "roster.csv").write_bytes(text.encode(encoding))
    return load_roster(directory / "roster.csv", Role.SITE)


@pytest.mark.parametrize("variant", VARIANTS)
def test_saved_variants_load_equally(tmp_path: Path, variant: str) -> None:
    assert load_text(tmp_path, VARIANTS[variant]) == EXPECTED


@pytest.mark.parametrize(
    "text",
    [
        "name,organization\nNorth,Acme AG\nSouth,\n",
        "Sites, May\n\nOrganisation;Site\n Acme\u00a0 AG ;North\n;South\n",
        "operator,site\nAcme AG,North\n,South\n",
        "operator,organisation name\nNorth,Acme AG\nSouth\n",
        "Site Name\tOperator\tCompany\nNorth\tJ. Smith\tAcme AG\nSouth\tJ. Smith\n",
    ],
)
def test_organization_column_loads_in_each_spelling(tmp_path: Path, text: str) -> None:
    expected = [RosterEntry("North", Role.SITE, organization="Acme AG"), RosterEntry("South", Role.SITE)]
    assert load_text(tmp_path, text) == expected


def test_title_that_looks_like_a_header_is_not_enrolled(tmp_path: Path) -> None:
    assert load_text(tmp_path, "Site\nname\nNorth\n") == [RosterEntry("North", Role.SITE)]


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("", "none of the first 20 rows is a header"),
        ("North,site\nSouth,site\n", "none of the first 20 rows is a header"),
        ("name\n", "no member follows the header on line 1"),
        ("role\nsite\nauditor\n", "line 3: 'auditor' is a role, so the 'name' column is missing"),
        (f"role,public_key\nsite,\nauditor,{KEY}\n", "the 'name' column is missing"),
        ("name\nNorth\u202ekcod\n", r"line 2: .* contains the invisible character U\+202E"),
        ("name,rol\nNorth,auditor\n", r"unknown column 'rol', did you mean 'role'\?"),
        ("site,member\nNorth,Acme\n", "the columns 'site' and 'member' could each be 'name'"),
        ("name,organization,organisation\nNorth,A,B\n", "could each be 'organization'"),
        ("name,organistion\nNorth,Acme\n", r"unknown column 'organistion', did you mean 'organization'\?"),
        ("name,organization\nNorth,N/A\n", "line 2: the organization 'N/A' looks like a placeholder"),
        ("name,organization\nNorth,-\n", "line 2: the organization '-' has no letter or digit"),
        ("name,role\nNorth,auditer\n", r"line 2: unknown role 'auditer', did you mean 'auditor'\?"),
        ("name\nNorth\n\nnorth\n", "line 4: 'north' repeats the name or the key of line 2"),
        (f"name,public_key\nA,{KEY}\nB,{KEY}\n", "line 3: 'B' repeats the name or the key of line 2"),
        ("name,public_key\nNorth,1.23E+63\n", "line 2: the public key is '1.23E.63'"),
        ("name\nMüller, Söhne\n", "line 2: the row has 2 cells and the header 1"),
        ('name\n"North\nSouth\n', "line 2: invalid CSV"),
        ('name\n"North\nSouth"\n', "line 2: .* contains a line break"),
        ("name,role\n,site\n", "line 2: the name is ''"),
        ("name\nNorth\x1b[2J\n", "line 2: the name is .* expected 1 to 128 printable"),
        ("name\nNorth\n---\n", "line 3: the name '---' has no letter or digit"),
        ("name,robots\nNorth,4\nTotal,4\n", "line 3: 'Total' looks like a summary row"),
    ],
)
def test_ambiguous_roster_names_the_cause(tmp_path: Path, text: str, expected: str) -> None:
    with pytest.raises(ConfigError, match=expected):
        load_text(tmp_path, text)


@pytest.mark.parametrize("encoding", ["cp1252", "utf-16"])
def test_other_encoding_names_the_fix(tmp_path: Path, encoding: str) -> None:
    with pytest.raises(ConfigError, match="save the file as UTF-8"):
        load_text(tmp_path, CLEAN, encoding)


def test_entry_limit(tmp_path: Path) -> None:
    text = "name\n" + "".join(f"site {index}\n" for index in range(MAX_ROSTER_ENTRIES))
    assert len(load_text(tmp_path, text)) == MAX_ROSTER_ENTRIES
    with pytest.raises(ConfigError, match=f"limit of {MAX_ROSTER_ENTRIES} members"):
        load_text(tmp_path, text + "one more\n")
