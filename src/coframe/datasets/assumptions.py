"""The assumptions under which an ambiguous recording has one reading, and the report of what each leaves out.

A reader uses ambiguous frames only if the option `assume` has exactly one of the assumptions that resolve them.
"""

import json
import re
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import msgspec

STATEMENTS = {
    "surplus_frames_at_end": "a video's surplus frames follow the frames of the rows",
    "missing_frames_at_end": "a shared video lacks frames only at its end",
    "frames_at_row_times": "each row's frame is the one at its timestamp",
    "repeated_names_in_order": "columns of equal name have the same order in all recordings",
    "unnamed_columns": "columns with invalid names have the same order in all recordings",
    "zero_rows_are_recorded": "rows that hold only the fill value were recorded",
    "black_frames_are_recorded": "frames that hold only the fill value were recorded",
    "frames_at_stored_times": "the rows' timestamps are right, and the nominal frame rate is not",
    "frames_at_nominal_rate": "the frames are evenly spaced at the nominal frame rate, whatever their timestamps are",
    "clocks_are_inputs": "columns that resemble a clock or a counter belong to the action or the state",
    "actions_as_logged": "each action column has the sign and the arm that it has in the pool",
    "changed_frames_are_edits": "frames that differ from an earlier read of an equally large file are not damaged",
    "libero_original": "the images are upside down, and a row's action precedes its frame",
    "libero_original_upright": "the images are upright, and a row's action precedes its frame",
    "libero_replayed": "the images are upside down, and a row's action follows its frame",
    "libero_replayed_upright": "the images are upright, and a row's action follows its frame",
    "late_messages": "the log time falls because messages were written late, and no clock stepped back",
    "evenly_spaced_bursts": "messages that were logged together were published one period apart",
    "bursts_as_recorded": "the messages were really published at such irregular times",
    "stamps_on_log_clock": "the stamps are on the recorder's clock, so their delay is latency",
    "stamps_on_other_clock": "the stamps are on another clock, so their least delay is its offset",
    "no_loss_at_rate_change": "no frame was lost where the frame rate changes",
    "no_hidden_video_losses": "each lost video message left a gap in the times or in the packets' counters",
    "episodes_keep_their_names": "the episodes that have changed since release 0.3.0 read them were not renumbered",
    "equal_starts_are_new": "no unknown episode that starts like a held-out one of release 0.3.0 was itself held out",
}
_IMAGE_LAYOUT = re.compile(r"image_layout_(\d+)x(\d+)")


def format_image_layout(row_size: int, row_count: int) -> str:
    return f"image_layout_{row_size}x{row_count}"


def get_statement(assumption: str) -> str:
    """Return what `assumption` states. Raises ValueError for an unknown one."""
    if match := _IMAGE_LAYOUT.fullmatch(assumption):
        return f"with its padding, an image's first plane has {match[2]} rows of {match[1]} bytes"
    if assumption not in STATEMENTS:
        raise ValueError(f"assume has {assumption!r}, expected {', '.join(STATEMENTS)} or image_layout_BYTESxROWS")
    return STATEMENTS[assumption]


def choose_assumption(accepted: Sequence[str], *alternatives: str) -> str | None:
    """Return the one of the mutually exclusive `alternatives` that is accepted, or None if none or several are."""
    chosen = [assumption for assumption in alternatives if assumption in accepted]
    return chosen[0] if len(chosen) == 1 else None


class Ambiguity(NamedTuple):
    """Frames that are left out because their files have several readings."""

    name: str  # Of the episode or bag. Empty for a whole data set.
    message: str  # Names the file and the evidence.
    frame_count: int
    alternatives: tuple[str, ...]  # Any one of these assumptions resolves it.


class Choice(msgspec.Struct, frozen=True):
    assumption: str
    statement: str
    setting: str  # The line of the [logs] table that accepts it, and keeps the accepted assumptions.
    option: str  # The same on a command line.


class LeftOut(msgspec.Struct, frozen=True):
    """All ambiguities that the same assumptions resolve."""

    frame_count: int
    messages: list[str]  # One for each episode, bag or data set.
    choices: list[Choice]

    def format_lines(self) -> list[str]:
        others = f" (and {len(self.messages) - 1:,} more)" if len(self.messages) > 1 else ""
        return [
            f"{self.frame_count:,} frames are left out as ambiguous: {self.messages[0]}{others}",
            *(f"if {item.statement}, set {item.setting} under [logs], or pass {item.option}" for item in self.choices),
        ]


def group_ambiguities(ambiguities: Iterable[Ambiguity], accepted: Sequence[str]) -> list[LeftOut]:
    def build_choice(assumption: str, alternatives: Sequence[str]) -> Choice:
        names = [*(name for name in accepted if name not in alternatives), assumption]
        setting, option = f"assume = {json.dumps(names)}", f"--assume {','.join(names)}"
        return Choice(assumption, get_statement(assumption), setting, option)

    groups = defaultdict[tuple[str, ...], list[Ambiguity]](list)
    for ambiguity in ambiguities:
        groups[ambiguity.alternatives].append(ambiguity)
    return [
        LeftOut(
            sum(item.frame_count for item in items),
            [item.message for item in items],
            [build_choice(assumption, alternatives) for assumption in alternatives],
        )
        for alternatives, items in groups.items()
    ]
