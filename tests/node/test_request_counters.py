"""The series of ``coframe_http_requests_total``."""

from coframe.node.dashboard.request_counters import RequestCounters

UPLOAD_ROUTES = ("/v1/rounds/{round_number}/payload", "/v1/rounds/{round_number}/answers/{exchange_index}")


def test_upload_errors_are_exported_as_zero_before_the_first(tmp_path):
    counters = RequestCounters(tmp_path, 0, [("GET", "/v1/round"), *(("PUT", route) for route in UPLOAD_ROUTES)])
    samples = next(counters.collect_metrics()).samples
    actual = {(sample.labels["route"], sample.labels["status"]): sample.value for sample in samples}
    assert actual == {(route, status): 0 for route in UPLOAD_ROUTES for status in ("500", "503", "507")}
