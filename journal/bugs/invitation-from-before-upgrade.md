# An invitation from before the upgrade added a site that could never join

**Found by:** a model testing the operator's tools (`operator 8` of 0.5.0).

**How it showed.** `site join` bound the key and asked for `site confirm-root`, which failed without `credentials.json`. Every round waited for that site.

**Cause.** The join verified the pool's root after it had redeemed the invitation, and `confirm-root` read only activated credentials.

**Fix.** The join verifies the root first, so the invitation stays unused. `confirm-root` also takes the credentials of an unfinished join, and a repeated join keeps its fingerprint.

**Test.** `tests/site/test_trust.py::test_invitation_from_before_the_upgrade_is_unused_until_the_root_is_confirmed`

**Cost.** One more request, only with such an invitation.
