"""What the dashboard and the commands say when something has gone wrong."""

import dataclasses
import re
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace
from selenium.webdriver import Chrome
from selenium.webdriver.common.by import By

from coframe.client.credentials import load_credentials
from coframe.node.settings import read_settings, save_settings
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.rounds import ZERO_DIGEST, Commitment, RoundRecord
from coframe.site.contributor import Contributor
from coframe.storage.blobs import get_submission_directory
from coframe.testbed.gate_attacks import PoisonedSource
from tests.administration.browser import list_texts, log_in, wait_for_text
from tests.support.blocking_pool import BlockingPool, start_pool
from tests.support.definitions import OPEN_GATES, create_definition

pytestmark = pytest.mark.usefixtures("fixed_challenges")


def open_page(pool: BlockingPool, browser: Chrome, path: str = "") -> None:
    url = pool.credentials.identity.node_urls[0]
    log_in(browser, url, pool.run_command("token").strip())
    browser.get(f"{url}/dashboard{path}")


def assert_page_has_the_causes_of_explain(pool: BlockingPool, browser: Chrome, round_number: int) -> list[dict]:
    causes = pool.run_json_command("explain", "--round", round_number)["causes"]
    open_page(pool, browser, f"/rounds/{round_number}")
    expected = [": ".join(filter(None, (cause["site"], cause["description"]))) for cause in causes]
    assert list_texts(browser, "#causes li") == expected
    return causes


def send_refused_commitment(pool: BlockingPool, directory: Path, record: RoundRecord, parent_revision: int) -> Reason:
    credentials = load_credentials(directory)
    commitment = Commitment(
        record.round_number, hash_message(record), parent_revision, credentials.name, ZERO_DIGEST, 1, ZERO_DIGEST
    )
    with pytest.raises(RefusalError) as refusal:
        pool.call_api(lambda client: client.send_commitment(credentials.key.sign_message(commitment)), credentials)
    return refusal.value.reason


def test_round_below_the_quorum_names_absent_late_and_stale_sites(tmp_path: Path, browser: Chrome) -> None:
    with start_pool(tmp_path, create_definition(local_steps=20, quorum=2)) as pool:
        pool.add_site("present")
        directories = {name: pool.add_member(name) for name in ("absent", "late", "stale")}
        pool.run_command("configure", "--set=rounds.deadline_s=1", "--set=rounds.extension_s=25", *OPEN_GATES)
        open_page(pool, browser)
        pool.open_round()
        record = pool.call_api(lambda client: client.get_round(0, 20_000)).record.message
        assert send_refused_commitment(pool, directories["stale"], record, 7) is Reason.STALE_PARENT
        wait_for_text(browser, "#tiles", "past the deadline, below the quorum", reloads=True)
        assert pool.finish_round().skip.reason is Reason.BELOW_QUORUM
        assert send_refused_commitment(pool, directories["late"], record, 0) is Reason.LATE

        open_page(pool, browser, "/site?name=late")
        wait_for_text(browser, ".verdict", "late: ", reloads=True)
        causes = assert_page_has_the_causes_of_explain(pool, browser, 1)
        assert sorted((cause["kind"], cause["site"]) for cause in causes) == [
            ("absence", "absent"),
            ("refusal", "late"),
            ("refusal", "stale"),
        ]
        assert sorted(text.split(":")[0] for text in list_texts(browser, ".verdict")) == [
            "late",
            "stale_parent",
            "unused",
        ]
        assert pool.run_json_command("status")["last_ended_round"]["refusals"] == {"late": 1, "stale_parent": 1}
        open_page(pool, browser)
        assert list_texts(browser, "#refusals tr") == ["late 1", "stale_parent 1"]
        assert list_texts(browser, "#tiles .value")[0] == "skipped"
        assert list_texts(browser, "#tiles section")[1].endswith("2 refused, 1 missing")
        open_page(pool, browser, "/sites")
        assert list_texts(browser, "#sites tr")[1:3] == ["late active 1 0 0 1 -", "stale active 1 0 0 1 -"]
        browser.find_element(By.LINK_TEXT, "Site").click()
        assert list_texts(browser, "#sites .name") == ["absent", "late", "present", "stale"]


def test_round_skipped_for_a_regression_names_the_poisoners(tmp_path: Path, browser: Chrome) -> None:
    definition = create_definition(local_steps=500, quorum=4)
    config = replace(definition.config, gates=replace(definition.config.gates, max_halving_count=0))
    with start_pool(tmp_path, dataclasses.replace(definition, config=config)) as pool:
        for index in range(5):
            source = pool.create_source(100 + index)
            pool.add_site(f"site {index}", Contributor(PoisonedSource(source) if index < 2 else source))
        pool.run_command("configure", *OPEN_GATES)
        pool.run_command("configure", "--set=gates.regression_limit=0")
        assert pool.run_round().skip.reason is Reason.REGRESSION
        causes = assert_page_has_the_causes_of_explain(pool, browser, 1)
        assert {cause["site"] for cause in causes[:2]} == {"site 0", "site 1"}
        assert [cause["kind"] for cause in causes[2:]] == ["configuration", "coalition"]
        assert re.findall(r"site \d", causes[3]["description"]) == ["site 0", "site 1"]
        open_page(pool, browser)
        assert list_texts(browser, "#rounds .bad")[0] == "skipped: regression"
        assert list_texts(browser, "#rounds .bad")[1].endswith("worse")


def test_overview_follows_the_loss_and_the_return_of_nodes(tmp_path: Path, browser: Chrome) -> None:
    with start_pool(tmp_path, create_definition(local_steps=20, quorum=2), 3) as pool:
        open_page(pool, browser)
        wait_for_text(browser, "#durability", "Nothing is lost. The pool survives 1 more node failure.", reloads=True)
        pool.cluster.kill_node(2)
        wait_for_text(browser, "#durability", "Nothing is lost. The pool survives no further node", reloads=True)
        pool.cluster.kill_node(1)
        wait_for_text(browser, "h1", "This node cannot answer", reloads=True)
        for node_index in (1, 2):
            pool.cluster.start_node(node_index)
        wait_for_text(browser, "#nodes", "follower")  # The page reloads itself.


def test_overview_shows_lost_blobs_and_a_full_disk(tmp_path: Path, browser: Chrome) -> None:
    with start_pool(tmp_path, create_definition(local_steps=20, quorum=2)) as pool:
        for name in ("north", "south"):
            pool.add_site(name)
        blob_count = sum(len(submission.list_blobs()) for submission in pool.run_round().submissions)
        pool.cluster.kill_node(0)
        node = pool.cluster.get_node_directory(0)
        shutil.rmtree(get_submission_directory(node.blobs_directory))
        pool.fixture.remove_kept_rounds()
        settings = read_settings(node.path)
        save_settings(node.path, replace(settings, storage=replace(settings.storage, capacity_bytes=1000)))
        pool.cluster.start_node(0)
        pool.run_coroutine(pool.cluster.wait_until_ready())
        open_page(pool, browser)
        wait_for_text(browser, "#durability", f"{blob_count} blobs are lost", reloads=True)
        wait_for_text(browser, "section.bad", "no disk space for a round: no round opens. Enlarge", reloads=True)
        output = pool.run_command("status")
        assert f"{blob_count} blobs are lost" in output and "retention_round_count" in output
