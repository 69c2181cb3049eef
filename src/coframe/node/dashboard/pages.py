"""Renders the dashboard on the server. Pages hold no script, and the template engine escapes every value."""

import base64
import hashlib
import html
import re
import unicodedata
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from functools import partial
from typing import NamedTuple, get_args

from jinja2 import Environment, PackageLoader, StrictUndefined
from jinja2.filters import do_mark_safe

from coframe.node.dashboard import charts
from coframe.node.dashboard.charts import build_chart
from coframe.node.dashboard.round_index import WINDOW_ROUNDS, RoundIndex, SiteTotals
from coframe.protocol.errors import Reason
from coframe.protocol.members import Role
from coframe.protocol.regions import describe_regions, describe_round_trips
from coframe.protocol.rounds import Refusal
from coframe.protocol.site_errors import SiteError
from coframe.protocol.status import ENROLLED_STATES, LiveRound, MemberState, MemberStatus, PoolStatus, RoundSummary
from coframe.replay.contributions import Contribution
from coframe.replay.explanation import Explanation
from coframe.storage.clock import format_time

SITE_ORDERS: dict[str, Callable[[MemberStatus, SiteTotals], int]] = {
    "name": lambda member, totals: 0,
    "state": lambda member, totals: -get_args(MemberState).index(member.state),
    "accepted": lambda member, totals: totals.accepted_count,
    "damped": lambda member, totals: -totals.damped_count,
    "refused": lambda member, totals: -totals.refused_count,
    "last_round": lambda member, totals: totals.last_round or 0,
}
"""Sort keys that put the sites that need attention first. The name breaks ties."""

ERROR_TEXTS = {
    Reason.UNAUTHENTICATED: (
        "Sign in",
        "Run `coframe pool token`, reload, and give its output as the password. "
        "A revoked member or a replaced key needs an administrator's invitation first.",
    ),
    Reason.FORBIDDEN: ("Not allowed", "Use the token of an administrator or an auditor."),
    Reason.NOT_FOUND: ("No such page", "Follow one of the links above."),
}
UNAVAILABLE_TEXTS = (
    "This node cannot answer",
    "A pool needs a majority of its nodes. Start the stopped nodes, or open the dashboard on another node. "
    "This page reloads until the node is back.",
)
SAMPLE_CAPTION = (
    "Each round measures on another sample of episodes, so a step of the line is no change of the model. "
    "A round's error change compares it with its base on one sample."
)
CHANGE_CAPTION = "The mean of both errors, against the round's base on the same sample. A red dot marks a regression."


class OpenRound(NamedTuple):
    """The round after the last ended one, which the index does not hold."""

    number: int
    contributions: Sequence[Contribution]


def _format_number(value: float | None, specification: str = "z.3f") -> str:
    return "-" if value is None else format(value, specification)


def _format_counts(counts: Mapping[str, int] | Iterable[tuple[str, int]], default: str = "-") -> str:
    return ", ".join(f"{count} {name}" for name, count in dict(counts).items()) or default


def _format_duration(seconds: float) -> str:
    if seconds < 120:
        return f"{seconds:.0f} s"
    return f"{seconds / 60:.0f} min" if seconds < 7200 else f"{seconds / 3600:.0f} h"


def _format_commands(text: str) -> str:
    """Escape ``text``, and show each command between backticks as code."""
    return do_mark_safe(re.sub(r"`((?:coframe |pool |site |--)[^`]*)`", r"<code>\1</code>", html.escape(text)))


def normalize_name(name: str) -> str:
    """Ignore the letter case, the Unicode composition and the amount of white space."""
    return " ".join(unicodedata.normalize("NFKC", unicodedata.normalize("NFKC", name).casefold()).split())


class Pages:
    """Each method returns one page. They block, so the caller runs them in a thread."""

    def __init__(self, index: RoundIndex, pool_id: str, node_index: int) -> None:
        self._index = index
        self._templates = Environment(
            loader=PackageLoader("coframe.node.dashboard"),
            autoescape=True,
            auto_reload=False,
            trim_blocks=True,
            lstrip_blocks=True,
            undefined=StrictUndefined,
        )
        self._templates.filters.update(
            number=_format_number,
            counts=_format_counts,
            duration=_format_duration,
            time=format_time,
            commands=_format_commands,
        )
        self._templates.globals.update(area=charts, pool_id=pool_id, node_index=node_index)
        style_hash = base64.b64encode(hashlib.sha256(self._render_template("style.css").encode()).digest()).decode()
        self.content_security_policy = (
            f"default-src 'none'; style-src 'sha256-{style_hash}'; img-src data:; "
            "base-uri 'none'; form-action 'self'; frame-ancestors 'none'"
        )

    def render_overview(self, status: PoolStatus) -> str:
        summaries = self._index.list_summaries()
        refusals: Counter[str] = Counter()
        for summary in summaries:
            refusals.update(summary.refusals)
        if (live := status.round) is not None and all(summary.round != live.number for summary in summaries):
            refusals.update(live.refusals)
        return self._render_template(
            "overview.html",
            status=status,
            summaries=summaries,
            refusals=refusals.most_common(),
            charts=_build_model_charts(summaries),
            region_sentences=[describe_regions(status.regions), *describe_round_trips(status.regions)],
        )

    def render_rounds(self, withheld_revision: int | None = None) -> str:
        summaries = self._index.list_summaries()
        deltas = {
            "accepted": [(item.round, item.accepted_count) for item in summaries],
            "refused": [(item.round, sum(item.refusals.values())) for item in summaries],
        }
        scale = {"RMS": [(item.round, item.latent_rms) for item in summaries if item.revision]}
        errors = {
            "shuffled actions": [(item.round, item.shuffled_after) for item in summaries if item.revision],
            "true actions": [(item.round, item.one_step_after) for item in summaries if item.revision],
        }
        round_charts = [
            *_build_model_charts(summaries)[:2],
            build_chart("Deltas", deltas),
            build_chart("Latent scale", scale),
            build_chart("1-step error by actions", errors, caption=SAMPLE_CAPTION),
        ]
        return self._render_template(
            "rounds.html", summaries=summaries, charts=round_charts, withheld_revision=withheld_revision
        )

    def render_round(
        self, explanation: Explanation, deadline_s: float | None = None, withheld_revision: int | None = None
    ) -> str:
        opened_at_s = self._index.get_opening_time(explanation.summary.round)
        return self._render_template(
            "round.html",
            explanation=explanation,
            opened_at_s=opened_at_s,
            deadline_s=deadline_s,
            withheld_revision=withheld_revision,
        )

    def render_live_round(self, live: LiveRound, contributions: Sequence[Contribution]) -> str:
        return self._render_template("live_round.html", live=live, contributions=contributions)

    def render_error(self, refusal: Refusal) -> str:
        title, remedy = ERROR_TEXTS.get(refusal.reason, UNAVAILABLE_TEXTS)
        return self._render_template("error.html", title=title, refusal=refusal, remedy=remedy)

    def render_sites(
        self,
        members: Sequence[MemberStatus],
        open_round: OpenRound,
        search: str,
        order: str,
        errors: Sequence[SiteError] = (),
        first_round: int = 1,
    ) -> str:
        totals, order = self._index.get_site_totals(first_round), order if order in SITE_ORDERS else "refused"
        for item in open_round.contributions:
            if (total := totals.get(item.site, SiteTotals())).last_round != open_round.number:  # It may have ended.
                totals[item.site] = total.add_contribution(open_round.number, item)
        sites = [
            (member, totals.get(member.name, SiteTotals()))
            for member in members
            if member.role == Role.SITE and normalize_name(search) in normalize_name(member.name)
        ]
        sites.sort(key=lambda site: (SITE_ORDERS[order](*site), site[0].name.casefold()))
        names = {member.name for member, _ in sites}
        return self._render_template(
            "sites.html",
            sites=sites,
            window_rounds=WINDOW_ROUNDS,
            search=search,
            order=order,
            errors=[error for error in errors if error.site in names],
            unreported_sites=_list_unreported_sites((member for member, _ in sites), errors),
        )

    def render_site(
        self, member: MemberStatus, open_round: OpenRound, errors: Sequence[SiteError] = (), first_round: int = 1
    ) -> str:
        history = self._index.get_site_history(member.name, first_round)
        history.update((open_round.number, item) for item in open_round.contributions if item.site == member.name)
        items, hidden_round = history.items(), self._index.get_last_hidden_round(first_round)
        summaries = [item for item in self._index.list_summaries() if item.round > hidden_round]
        increases = {
            "1-step": [(number, item.one_step_increase) for number, item in items],
            "5-step": [(number, item.five_step_increase) for number, item in items],
        }
        site_charts = [
            build_chart("Error change at the gate", increases),
            build_chart("Weight in the average", {"weight": [(number, item.weight) for number, item in items]}),
            build_chart("Alignment", {"residual": [(number, item.residual) for number, item in items]}),
        ]
        return self._render_template(
            "site.html",
            member=member,
            history=history,
            missed_ranges=_list_missed_ranges(summaries, history) if member.state != "invited" or history else [],
            last_ended_round=open_round.number - 1,
            charts=site_charts,
            errors=errors,
            unreported_sites=_list_unreported_sites([member], errors),
        )

    def _render_template(self, template_name: str, **values: object) -> str:
        return self._templates.get_template(template_name).render(values)


def _list_unreported_sites(members: Iterable[MemberStatus], errors: Sequence[SiteError]) -> list[str]:
    names = {member.name for member in members if member.role == Role.SITE and member.state in ENROLLED_STATES}
    return sorted(names - {error.site for error in errors if not error.is_outdated})


def _list_missed_ranges(summaries: Sequence[RoundSummary], history: Collection[int]) -> list[range]:
    """Return the runs of ended rounds that have no row in ``history``, since its first one. The newest is first."""
    first_round = min(history, default=0)
    ranges: list[range] = []
    for item in summaries:
        if item.round > first_round and item.round not in history and item.skip_reason != Reason.ROUND_LOST:
            start = ranges.pop().start if ranges and ranges[-1].stop == item.round else item.round
            ranges.append(range(start, item.round + 1))
    return ranges[::-1]


def _build_model_charts(summaries: Sequence[RoundSummary]) -> list[charts.Chart]:
    outcomes = {
        item.round: f"revision {item.revision}" if item.revision else f"skipped: {item.skip_reason}"
        for item in summaries
    }
    build_round_chart = partial(build_chart, outcomes=outcomes)
    regressions = [item.round for item in summaries if item.is_regression]
    changes = {"change": [(item.round, item.error_change) for item in summaries]}
    summaries = [item for item in summaries if item.revision]
    errors = {
        "1-step": [(item.round, item.one_step_after) for item in summaries],
        "5-step": [(item.round, item.five_step_after) for item in summaries],
    }
    rotations = {
        "drift from genesis": [(item.round, item.drift_degrees) for item in summaries],
        "median delta": [(item.round, item.median_rotation_degrees) for item in summaries],
    }
    residuals = {
        "median": [(item.round, item.median_residual) for item in summaries],
        "largest accepted": [(item.round, item.max_residual) for item in summaries],
    }
    return [
        build_round_chart(
            "Validation error", errors, includes_zero=False, caption=SAMPLE_CAPTION, marked_rounds=regressions
        ),
        build_round_chart("Error change", changes, caption=CHANGE_CAPTION, marked_rounds=regressions),
        build_round_chart("Rotation (°)", rotations),
        build_round_chart("Alignment residual", residuals),
    ]
