"""Organizations on a real pool, through the commands."""

import json
from collections.abc import Iterator

import pytest

from coframe.client.credentials import load_credentials
from coframe.protocol.encoding import encode_message
from coframe.protocol.errors import CoframeError, Reason
from coframe.protocol.members import MAX_ORGANIZATION_SITE_COUNT
from coframe.protocol.rounds import RoundReport
from coframe.site.disclosure_policy import DisclosurePolicy
from coframe.site.options import SiteOptions
from tests.support.blocking_pool import BlockingPool, start_pool
from tests.support.commands import invoke_command
from tests.support.definitions import OPEN_GATES, WrongRootContributor, create_definition

pytestmark = [pytest.mark.slow, pytest.mark.xdist_group("organizations")]

FULL_WEIGHT_GATES = OPEN_GATES + [
    f"--set=gates.{gate}{suffix}_limit=inf" for gate in ("shrinkage", "contraction") for suffix in ("", "_full_weight")
]
ACME_SITES = ["acme-1", "acme-2", "acme-3"]


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[BlockingPool]:
    with start_pool(tmp_path_factory.mktemp("organizations"), create_definition(20, 2)) as pool:
        for name, organization in zip(ACME_SITES, ["Acme AG", "ACME AG", "acme  ag"], strict=True):
            pool.open_site(name, pool.add_member(name, "--organization", organization))
        pool.add_site("beta")
        pool.run_command("configure", *FULL_WEIGHT_GATES)
        yield pool


def run_round_without(pool: BlockingPool, name: str) -> RoundReport:
    """A round closes early only if every site has a verdict, so ``name`` fails its audit."""
    site = pool.sites[name]
    honest, site.contributor = site.contributor, WrongRootContributor(pool.create_source(1))
    report = pool.run_round()
    site.contributor = honest
    pool.run_command("reinstate", name)
    return report


@pytest.fixture(scope="module")
def reports(pool: BlockingPool) -> list[RoundReport]:
    """Rounds without "beta", with all, without "acme-1", with open deltas as "acme-3" is sold, and without "beta"."""
    reports = [run_round_without(pool, "beta"), pool.run_round(), run_round_without(pool, "acme-1")]
    for site in pool.sites.values():
        site.options = SiteOptions(disclosure_limits=DisclosurePolicy(allow_open_deltas=True))
    pool.run_command("configure", "--set=delta_access=open")
    pool.open_round()
    (enrollment,) = pool.run_json_command("enroll", "acme-3", "--organisation", "Gamma")
    assert (enrollment["outcome"], enrollment["invitation"]) == ("organization changed", None)
    return [*reports, pool.finish_round(), run_round_without(pool, "beta")]


def test_sites_of_one_organization_do_not_meet_a_quorum_of_two(pool: BlockingPool, reports: list[RoundReport]) -> None:
    assert [item.participant for item in reports[0].submissions if item.is_accepted] == ACME_SITES
    assert reports[0].skip is not None and reports[0].skip.reason is Reason.BELOW_QUORUM
    assert [report.revision is not None for report in reports] == [False, True, True, True, True]
    assert "one organization, which counts once: acme-1, acme-2, acme-3" in pool.run_command("explain", "--round=1")


def test_organization_has_one_weight_and_a_move_counts_from_the_next_round(reports: list[RoundReport]) -> None:
    for report, site_counts in zip([reports[1], *reports[3:]], [(3, 3, 3, 1), (3, 3, 3, 1), (2, 2, 1)], strict=True):
        accepted = [item.verdict.measurements for item in report.submissions if item.is_accepted]
        expected = [item.earned_weight // count for item, count in zip(accepted, site_counts, strict=True)]
        assert [item.weight for item in accepted] == expected


def test_absent_site_is_filled_only_with_its_part_of_the_weight(reports: list[RoundReport]) -> None:
    assert reports[2].review.fill_weights["acme-1"] == reports[1].submissions[0].verdict.measurements.weight


@pytest.mark.parametrize("name", [None, "acme-1", "beta"])
def test_replay_matches(pool: BlockingPool, reports: list[RoundReport], name: str | None) -> None:
    directory = pool.admin_directory if name is None else pool.sites[name].store.directory
    summary = json.loads(invoke_command("replay", "--credentials", directory, "--threads=2", "--json"))
    assert (summary["round_count"], summary["head_revision"]) == (5, 4)


def test_site_reads_nothing_of_another_organization(pool: BlockingPool, reports: list[RoundReport]) -> None:
    credentials, label = load_credentials(pool.sites["beta"].store.directory), reports[0].affiliations["acme-1"].label
    for number in (1, 2):
        replies = [
            pool.call_api(lambda client, path=path: client.request("GET", path, object), credentials)
            for path in (f"/v1/rounds/{number}/{name}" for name in ("extract", "proof", "outcome", "roster-entry"))
        ]
        text = encode_message(replies).decode().lower()
        assert "acme" not in text and label not in text and "affiliation" not in text


def test_quorum_and_limit_count_organizations(pool: BlockingPool, reports: list[RoundReport], tmp_path) -> None:
    live_round = pool.run_json_command("status")["round"]
    assert (live_round["accepted_count"], live_round["accepted_organization_count"]) == (3, 2)
    members = {item["name"]: item["organization"] for item in pool.run_json_command("members")}
    assert (members["acme-1"], members["acme-3"], members["beta"]) == ("Acme AG", "Gamma", "beta")
    with pytest.raises(CoframeError, match="until 4 organizations have joined; the pool has 3"):
        pool.run_command("configure", "--set=rounds.quorum=4")
    rows = "".join(f"site {index};Large\n" for index in range(MAX_ORGANIZATION_SITE_COUNT + 1))
    (tmp_path / "roster.csv").write_text(f"Site;Organisation\n{rows}")
    with pytest.raises(CoframeError, match="'large' would have 257 sites; the limit is 256"):
        pool.run_command("enroll", "--roster", tmp_path / "roster.csv", "--output-directory", tmp_path)
