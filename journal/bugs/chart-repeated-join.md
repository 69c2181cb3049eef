# The chart's `join` container failed for good after an interruption

**Found by:** a model testing the assumptions about dependencies (`dependencies 6` of 0.5.0).

**How it showed.** A pod that ended between `site join` and `touch joined` failed each later start with "site/site.toml exists".

**Cause.** The container always passed `--data`, which `site join` refuses once that file exists.

**Fix.** With that file, the container passes only the invitation and the directory.

**Test.** `tests/deployment/test_helm_chart.py::test_rendered_nodes_and_site_publish_a_round`

**Cost.** None.
