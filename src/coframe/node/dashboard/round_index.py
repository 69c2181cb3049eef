"""A node's SQLite cache of recent round reports, by round and by site. Deleting the file loses nothing."""

import sqlite3
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import NamedTuple

import msgspec

from coframe.protocol.errors import UnavailableError
from coframe.protocol.rounds import RoundReport
from coframe.protocol.status import RoundSummary
from coframe.replay.explanation import Contribution, list_contributions, summarize_round

INDEX_FILE_NAME = "round-index-v1.sqlite"
WINDOW_ROUNDS = 2000  # Three weeks of 15-minute rounds.
LOCK_TIMEOUT_S = 5.0

# A round's rows are adjacent, so adding and evicting a round touches few pages. A site's history is one lookup a round.
_SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
CREATE TABLE IF NOT EXISTS rounds (round INTEGER PRIMARY KEY, summary BLOB);
CREATE TABLE IF NOT EXISTS contributions (
    round INTEGER, site TEXT, is_accepted INTEGER, contribution BLOB, PRIMARY KEY (round, site)
) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS sites (
    site TEXT PRIMARY KEY, accepted_count INTEGER, refused_count INTEGER, last_round INTEGER
) WITHOUT ROWID;
CREATE TRIGGER IF NOT EXISTS count_insertion AFTER INSERT ON contributions BEGIN
    INSERT INTO sites VALUES (new.site, new.is_accepted, 1 - new.is_accepted, new.round) ON CONFLICT (site) DO UPDATE
    SET accepted_count = accepted_count + new.is_accepted, refused_count = refused_count + 1 - new.is_accepted,
        last_round = max(last_round, new.round);
END;
CREATE TRIGGER IF NOT EXISTS count_deletion AFTER DELETE ON contributions BEGIN
    UPDATE sites SET accepted_count = accepted_count - old.is_accepted,
        refused_count = refused_count - 1 + old.is_accepted WHERE site = old.site;
END;
"""


class SiteTotals(NamedTuple):
    accepted_count: int = 0
    refused_count: int = 0
    last_round: int | None = None


class RoundIndex:
    """Every call opens its own connection, so any thread of any API worker may use the index."""

    def __init__(self, path: Path) -> None:
        self._path = path

    def list_missing_rounds(self, ended_round: int) -> list[int]:
        """Return the rounds of the window that are not indexed, newest first."""
        with self._connect() as connection:
            indexed = {row[0] for row in connection.execute("SELECT round FROM rounds")}
        window = range(ended_round, max(0, ended_round - WINDOW_ROUNDS), -1)
        return [round_number for round_number in window if round_number not in indexed]

    def add_report(self, report: RoundReport) -> None:
        round_number, contributions = report.record.round_number, list_contributions(report)
        summary = msgspec.msgpack.encode(summarize_round(report, contributions))
        rows = [
            (round_number, item.site, item.reason is None, msgspec.msgpack.encode(msgspec.structs.astuple(item)[1:]))
            for item in contributions
        ]
        with self._connect() as connection, connection:
            if connection.execute("INSERT OR IGNORE INTO rounds VALUES (?, ?)", (round_number, summary)).rowcount:
                connection.executemany("INSERT INTO contributions VALUES (?, ?, ?, ?)", rows)
                connection.execute("DELETE FROM rounds WHERE round <= ?", (round_number - WINDOW_ROUNDS,))
                connection.execute("DELETE FROM contributions WHERE round <= ?", (round_number - WINDOW_ROUNDS,))

    def list_summaries(self) -> list[RoundSummary]:
        with self._connect() as connection:
            rows = connection.execute("SELECT summary FROM rounds ORDER BY round").fetchall()
        return [msgspec.msgpack.decode(row[0], type=RoundSummary) for row in rows]

    def get_site_totals(self) -> dict[str, SiteTotals]:
        with self._connect() as connection:
            return {row[0]: SiteTotals(*row[1:]) for row in connection.execute("SELECT * FROM sites")}

    def get_site_history(self, site: str) -> dict[int, Contribution]:
        """Return the site's deltas by round, oldest first."""
        query = "SELECT round, contribution FROM rounds CROSS JOIN contributions USING (round) WHERE site = ?"
        with self._connect() as connection:
            rows = sorted(connection.execute(query, (site,)))
        return {round_number: Contribution(site, *msgspec.msgpack.decode(data)) for round_number, data in rows}

    @contextmanager
    def _connect(self) -> Iterator[sqlite3.Connection]:
        try:
            with closing(sqlite3.connect(self._path, timeout=LOCK_TIMEOUT_S)) as connection:
                connection.executescript(_SCHEMA)
                yield connection
        except sqlite3.Error as error:
            raise UnavailableError(f"the cache {self._path.name} failed, and may be deleted: {error}") from error
