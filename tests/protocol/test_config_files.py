from pathlib import Path
from typing import Literal

import msgspec
import pytest

from coframe.protocol.config_files import MAX_CONFIG_BYTES, ConfigError, convert_config, load_config


class Lognormal(msgspec.Struct, tag_field="distribution", tag="lognormal"):
    median: float


class Uniform(msgspec.Struct, tag_field="distribution", tag="uniform"):
    low: float


class Pool(msgspec.Struct):
    quorum: int = 1
    directory: Path | None = None


class Group(msgspec.Struct):
    rate: float | Lognormal | Uniform = 0.0


class Workload(msgspec.Struct):
    pool: Pool = msgspec.field(default_factory=Pool)
    group: tuple[Group, ...] = ()


def load_bytes(directory: Path, data: bytes) -> Workload:
    (directory / "workload.toml").write_bytes(data)
    return load_config(directory / "workload.toml", Workload)


@pytest.mark.parametrize(
    "data",
    [
        b"[pool]\nquorum = 3\ndirectory = 'a'\n",
        b"\xef\xbb\xbf[pool]\r\nquorum = 3\r\n\r\ndirectory = 'a'",
        b"[pool]\nquorum = '3'\ndirectory = 'a'\n",
        b"[pool]\nquorum = 3.0\ndirectory = 'a'\n",
    ],
)
def test_saved_variants_load_equally(tmp_path: Path, data: bytes) -> None:
    assert load_bytes(tmp_path, data) == Workload(Pool(3, Path("a")))


@pytest.mark.parametrize(
    ("data", "expected"),
    [
        (b"[pool]\nqourum = 3", r"unknown key 'pool.qourum', did you mean 'quorum'\?"),
        (b"[POOL]", r"did you mean 'pool'\?"),
        (b"quorum = 3", r"did you mean 'quorum' in the table \[pool\]"),
        (b"[pool]\nxyz = 3", "expected one of: directory, quorum"),
        (b"[[group]]\nrate = {distribution = 'uniform', lo = 1}", r"'group\[0\].rate.lo', did you mean 'low'"),
        (b"[pool]\nquorum = 3.5", "Expected `int`, got `float` - at `pool.quorum`"),
        (b"[pool]\nquorum = ", "invalid TOML"),
        ("[pool]\nquorum =\u00a03".encode(), r"at line 2, column 9\): 'quorum =\\xa03'"),
        ("[pool]".encode("utf-16"), "save the file as UTF-8"),
        pytest.param(b"#" * (MAX_CONFIG_BYTES + 1), "larger than the limit", id="oversized"),
    ],
)
def test_invalid_file_names_the_cause(tmp_path: Path, data: bytes, expected: str) -> None:
    with pytest.raises(ConfigError, match=expected):
        load_bytes(tmp_path, data)


def test_missing_file_names_the_path(tmp_path: Path) -> None:
    with pytest.raises(ConfigError, match=r"absent\.toml: No such file"):
        load_config(tmp_path / "absent.toml", Workload)


@pytest.mark.parametrize("value", [5, "a\0b"])
def test_invalid_path_is_refused(value):
    with pytest.raises(ConfigError, match="Expected a path"):
        convert_config({"data": value}, dict[str, Path], "site.toml")


def test_path_of_an_unknown_user_is_kept():
    assert convert_config({"data": "~no-such-user/a"}, dict[str, Path], "site.toml") == {
        "data": Path("~no-such-user/a")
    }


class Selection(msgspec.Struct):
    access: Literal["open", "restricted"] | None = None
    episodes: tuple[str, ...] = ()


def test_choice_ignores_letter_case_and_one_text_is_a_list() -> None:
    assert convert_config({"access": "OPEN ", "episodes": "3*"}, Selection, "file") == Selection("open", ("3*",))


@pytest.mark.parametrize(
    ("table", "expected"),
    [
        ({"access": ""}, "file: unknown value '' of access, expected one of: open, restricted"),
        ({"episodes": "28, 29"}, """file: episodes is '28, 29', expected a list such as ["28", "29"]"""),
    ],
)
def test_wrong_text_gets_the_expected_form(table: dict[str, str], expected: str) -> None:
    with pytest.raises(ConfigError) as error:
        convert_config(table, Selection, "file")
    assert str(error.value) == expected
