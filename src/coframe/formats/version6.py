"""Format version 6, of release 0.6.0. It has the configuration, the payload and the audit of version 5."""

from dataclasses import replace
from functools import partial

from coframe.aggregation.review import penalize_sites, rate_trimmed_shortfalls
from coframe.formats.version5 import VERSION_5, VERSION_5_COMBINING
from coframe.protocol.record_rules import VERSION_6_RECORDS

VERSION_6_COMBINING = replace(
    VERSION_5_COMBINING,
    keeps_best_after_growth=True,
    ends_harmful_fills=True,
    has_objections=True,
    checks_references=True,
    penalize_coalition=partial(penalize_sites, rule=rate_trimmed_shortfalls),
)
VERSION_6 = replace(VERSION_5, version=6, combining=VERSION_6_COMBINING, records=VERSION_6_RECORDS)
