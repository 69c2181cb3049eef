"""A node's SQLite cache of recent round reports, by round and by site.

Deleting the file loses only the opening times, which no report has.
"""

import sqlite3
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import astuple, replace

from coframe.protocol.errors import UnavailableError
from coframe.protocol.readers import has_listed_delta
from coframe.protocol.rounds import RefusedAttempt, RoundReport
from coframe.protocol.status import RoundSummary
from coframe.replay.contributions import Contribution, assign_attempts, list_contributions
from coframe.replay.explanation import summarize_round

INDEX_FILE_NAME = "round-index-v2.sqlite"
WINDOW_ROUNDS = 2000  # Three weeks of 15-minute rounds.
LOCK_TIMEOUT_S = 5.0
LOCK_RETRY_DELAY_S = 0.01

# A round's rows are adjacent, so adding and evicting a round touches few pages. A site's history is one lookup a round.
_SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
CREATE TABLE IF NOT EXISTS rounds (round INTEGER PRIMARY KEY, summary BLOB);
CREATE TABLE IF NOT EXISTS unlisted_rounds (round INTEGER PRIMARY KEY);
CREATE TABLE IF NOT EXISTS openings (round INTEGER PRIMARY KEY, opened_at_ms INTEGER);
CREATE TABLE IF NOT EXISTS contributions (
    round INTEGER, site TEXT, is_accepted INTEGER, is_damped INTEGER, reason TEXT, contribution BLOB,
    PRIMARY KEY (round, site)
) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS refusals ON contributions (round, reason) WHERE reason IS NOT NULL;
CREATE TABLE IF NOT EXISTS sites (
    site TEXT PRIMARY KEY, accepted_count INTEGER, refused_count INTEGER, last_round INTEGER, damped_count INTEGER
) WITHOUT ROWID;
CREATE TRIGGER IF NOT EXISTS count_insertion AFTER INSERT ON contributions BEGIN
    INSERT INTO sites VALUES (new.site, new.is_accepted, 1 - new.is_accepted, new.round, new.is_damped)
    ON CONFLICT (site) DO UPDATE
    SET accepted_count = accepted_count + new.is_accepted, refused_count = refused_count + 1 - new.is_accepted,
        last_round = max(last_round, new.round), damped_count = damped_count + new.is_damped;
END;
CREATE TRIGGER IF NOT EXISTS count_deletion AFTER DELETE ON contributions BEGIN
    UPDATE sites SET accepted_count = accepted_count - old.is_accepted, damped_count = damped_count - old.is_damped,
        refused_count = refused_count - 1 + old.is_accepted WHERE site = old.site;
END;
"""
# The newest round before a reader's first one in which a site may have listed its readers, or 0.
_LAST_HIDDEN_ROUND = "SELECT coalesce(max(round), 0) FROM rounds WHERE round < ? AND round NOT IN unlisted_rounds"


class SiteTotals(NamedTuple):
    accepted_count: int = 0
    refused_count: int = 0
    last_round: int | None = None
    damped_count: int = 0  # Among the accepted.

    def add_contribution(self, round_number: int, item: Contribution) -> "SiteTotals":
        return SiteTotals(
            self.accepted_count + (item.outcome in ("accepted", "damped")),
            self.refused_count + (item.outcome == "refused"),
            round_number,
            self.damped_count + (item.outcome == "damped"),
        )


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
        with self._connect() as connection, connection:
            if connection.execute("INSERT OR IGNORE INTO rounds VALUES (?, ?)", (round_number, summary)).rowcount:
                if not has_listed_delta(report):
                    connection.execute("INSERT OR IGNORE INTO unlisted_rounds VALUES (?)", (round_number,))
                    connection.execute("DELETE FROM unlisted_rounds WHERE round <= ?", (round_number - WINDOW_ROUNDS,))
                # A saved delta replaces a refused attempt of the same site.
                keys = [(round_number, item.site) for item in contributions]
                connection.executemany("DELETE FROM contributions WHERE round = ? AND site = ?", keys)
                attempts = assign_attempts(report.refused_attempts or ())
                _insert_rows(connection, [(round_number, item) for item in contributions] + attempts)
                _update_late_rows(connection, [row for row in attempts if row[0] < round_number])
                connection.execute("DELETE FROM rounds WHERE round <= ?", (round_number - WINDOW_ROUNDS,))
                connection.execute("DELETE FROM contributions WHERE round <= ?", (round_number - WINDOW_ROUNDS,))

    def add_opening(self, round_number: int, opened_at_ms: int) -> None:
        with self._connect() as connection, connection:
            connection.execute("INSERT OR REPLACE INTO openings VALUES (?, ?)", (round_number, opened_at_ms))
            connection.execute("DELETE FROM openings WHERE round <= ?", (round_number - WINDOW_ROUNDS,))

    def get_opening_time(self, round_number: int) -> float | None:
        """Return the Unix time, or None if this node did not see the round open."""
        with self._connect() as connection:
            row = connection.execute("SELECT opened_at_ms FROM openings WHERE round = ?", (round_number,)).fetchone()
        return None if row is None else float(row[0]) / 1000

    def add_attempts(self, attempts: Sequence[RefusedAttempt], listing_round: int) -> None:
        """Add those that missed an ended round. The index holds nothing about the open round ``listing_round``."""
        rows = [row for row in assign_attempts(attempts) if row[0] < listing_round]
        with self._connect() as connection, connection:
            _insert_rows(connection, rows)
            _update_late_rows(connection, rows)

    def list_summaries(self) -> list[RoundSummary]:
        """Each ``refusals`` includes the refused attempts, some of which only a later report lists."""
        query = """
            SELECT round, reason, count(*) FROM contributions INDEXED BY refusals WHERE reason IS NOT NULL
            GROUP BY round, reason ORDER BY count(*) DESC, reason
        """
        refusals: defaultdict[int, dict[str, int]] = defaultdict(dict)
        with self._connect() as connection:
            rows = connection.execute("SELECT round, summary FROM rounds ORDER BY round").fetchall()
            for number, reason, count in connection.execute(query):
                refusals[number][reason] = count
        decoder = msgspec.msgpack.Decoder(RoundSummary)
        return [replace(decoder.decode(data), refusals=refusals[number]) for number, data in rows]

    def get_last_hidden_round(self, first_round: int) -> int:
        with self._connect() as connection:
            return int(connection.execute(_LAST_HIDDEN_ROUND, (first_round,)).fetchone()[0])

    def get_site_totals(self, first_round: int = 1) -> dict[str, SiteTotals]:
        """``first_round`` is the reader's, as in ``get_site_history``."""
        query = """
            SELECT site, sum(is_accepted), sum(1 - is_accepted), max(round), sum(is_damped) FROM contributions
            WHERE round > ? GROUP BY site
        """
        with self._connect() as connection:
            connection.execute("BEGIN")
            (hidden_round,) = connection.execute(_LAST_HIDDEN_ROUND, (first_round,)).fetchone()
            rows = (
                connection.execute(query, (hidden_round,))
                if hidden_round
                else connection.execute("SELECT * FROM sites")
            )
            return {row[0]: SiteTotals(*row[1:]) for row in rows}

    def get_site_history(self, site: str, first_round: int = 1) -> dict[int, Contribution]:
        """Return the site's deltas by round, oldest first, without those that a list hides before ``first_round``."""
        query = "SELECT round, contribution FROM rounds CROSS JOIN contributions USING (round) WHERE site = ?"
        with self._connect() as connection:
            rows = sorted(connection.execute(f"{query} AND round > ({_LAST_HIDDEN_ROUND})", (site, first_round)))
        return {round_number: Contribution(site, *msgspec.msgpack.decode(data)) for round_number, data in rows}

    def list_refusals(self, round_number: int) -> list[Contribution]:
        query = "SELECT site, contribution FROM contributions WHERE round = ? AND reason IS NOT NULL"
        with self._connect() as connection:
            rows = connection.execute(query, (round_number,)).fetchall()
        return [Contribution(site, *msgspec.msgpack.decode(data)) for site, data in rows]

    @contextmanager
    def _connect(self) -> Iterator[sqlite3.Connection]:
        try:
            with closing(sqlite3.connect(self._path, timeout=LOCK_TIMEOUT_S)) as connection:
                _create_schema(connection)
                yield connection
        except sqlite3.Error as error:
            raise UnavailableError(f"the cache {self._path.name} failed, and may be deleted: {error}") from error


def _create_schema(connection: sqlite3.Connection) -> None:
    """Retry on SQLITE_BUSY: concurrent switches to WAL mode fail without waiting for the connection's timeout."""
    deadline = time.monotonic() + LOCK_TIMEOUT_S
    while True:
        try:
            connection.executescript(_SCHEMA)
            return
        except sqlite3.OperationalError as error:
            if error.sqlite_errorcode != sqlite3.SQLITE_BUSY or time.monotonic() >= deadline:
                raise
        time.sleep(LOCK_RETRY_DELAY_S)


def _update_late_rows(connection: sqlite3.Connection, items: Sequence[tuple[int, Contribution]]) -> None:
    """A `late` that a following round lists has more detail than the one that the missed round's report derives."""
    rows = [(msgspec.msgpack.encode(astuple(item)[1:]), number, item.site, item.reason) for number, item in items]
    query = "UPDATE contributions SET contribution = ? WHERE round = ? AND site = ? AND reason = ? AND reason = 'late'"
    connection.executemany(query, rows)


def _insert_rows(connection: sqlite3.Connection, items: Sequence[tuple[int, Contribution]]) -> None:
    encode = msgspec.msgpack.encode
    rows = [
        (number, item.site, item.reason is None, item.outcome == "damped", item.reason, encode(astuple(item)[1:]))
        for number, item in items
    ]
    connection.executemany("INSERT INTO contributions VALUES (?, ?, ?, ?, ?, ?) ON CONFLICT DO NOTHING", rows)
