"""No record tells a ``round_timeout`` that a site has caused from one that a node has. The standings err both ways."""

import pytest

from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.errors import Reason
from tests.protocol.test_standings import apply_verdicts


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="overload-excuses-withheld-answer: it is excused")
def test_forger_that_also_delays_most_other_audits_is_suspended():
    other_reasons = [None, Reason.ROUND_TIMEOUT, Reason.ROUND_TIMEOUT]
    standing = apply_verdicts(dict.fromkeys(range(1, 1000), Reason.ROUND_TIMEOUT), FORMAT_VERSION, other_reasons)
    assert standing is not None and standing.suspension_count > 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="overload-excuses-withheld-answer: the allowance ends")
def test_honest_site_that_a_node_delays_in_18_rounds_is_not_suspended():
    standing = apply_verdicts(dict.fromkeys(range(1, 19), Reason.ROUND_TIMEOUT), FORMAT_VERSION, [None, None])
    assert standing is None or standing.suspension_count == 0
