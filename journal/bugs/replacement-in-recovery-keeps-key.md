# `replace-node` during a recovery left the old key valid

**Found by:** a model testing the fix of [access during a recovery](../recovery-access.md), which caused it.

**How it showed.** With two of three nodes running and waiting for their sites, `pool replace-node` said that the pool does not answer. It revoked no key, and compared no `archive_url` or retention.

**Cause.** `GET /v1/admin/nodes/storage` had become a route of the serving state. The command takes its refusal for a pool that is down.

**Fix.** The route works in every state. It changes nothing.

**Test.** `tests/node/test_route_access.py`, whose table lists it among the recovery's routes.

**Cost.** During a recovery, a former administrator can read the retention and `archive_url`.
