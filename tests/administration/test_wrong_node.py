"""What an operator sees while a real node computes wrong verdicts."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from coframe.storage.crash_points import CRASH_POINT_DIRECTORY_VARIABLE, InjectedFault
from tests.administration.test_dashboard import scrape_metrics
from tests.administration.test_steady_shares import wait_until
from tests.support.blocking_pool import start_pool
from tests.support.definitions import OPEN_GATES, create_definition

DISPUTE_NOTICE = "Nodes [0, 1] have computed different verdicts, and the round waits for a third region."


@pytest.mark.usefixtures("fixed_challenges")
def test_two_regions_that_differ_wait_for_the_third_which_names_the_wrong_node(tmp_path: Path) -> None:
    (tmp_path / InjectedFault.WRONG_VERDICTS).touch()
    with (
        ThreadPoolExecutor(1) as executor,
        start_pool(tmp_path, create_definition(local_steps=20, quorum=1), 3) as pool,
    ):
        pool.add_site("site")
        pool.run_command("configure", *OPEN_GATES)
        token = pool.run_command("token").strip()
        pool.cluster.kill_node(0)
        pool.cluster.start_node(0, {CRASH_POINT_DIRECTORY_VARIABLE: str(tmp_path)})
        pool.run_coroutine(pool.cluster.wait_until_ready())
        pool.cluster.kill_node(2)
        pool.open_round()
        report = executor.submit(pool.finish_round)
        try:
            wait_until(lambda: DISPUTE_NOTICE in " ".join(pool.run_json_command("status")["notices"]))
            assert not report.done()
        finally:
            pool.cluster.start_node(2)
            submissions = report.result().submissions
        assert [item.verdict.refusal for item in submissions] == [None]

        wait_until(lambda: pool.run_json_command("status")["wrong_results"])
        status = pool.run_json_command("status")
        assert [node["has_wrong_result"] for node in status["nodes"]] == [True, False, False]
        assert "Node 0 computed a wrong verdict in round 1" in pool.run_command("status")
        assert (
            "Node 0 computed a wrong verdict"
            in pool.send_request("GET", "/dashboard", f"Bearer {token}", node_index=1)[1]
        )
        wait_until(lambda: ("coframe_wrong_result_round", "0") in scrape_metrics(pool, token, 1))
        metrics = scrape_metrics(pool, token, 1)
        assert [metrics["coframe_wrong_result_round", index] for index in "012"] == [1, 0, 0]
