# Four lower bounds of dependencies were too low

**IDs:** dependencies 6. **Found by:** a model checking dependencies.

**How it showed.** With the lowest releases, `pool init` crashed and nodes had no API.

**Cause.** The code uses later names.

**Fix.** structlog 25.5, prometheus-client 0.23, obstore 0.12.1 and msgspec 0.23. The last two are the tested releases, not the lowest that work.

**Test.** `tests/deployment/test_dependency_bounds.py`

**Cost.** Older releases are refused.
