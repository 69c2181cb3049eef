"""Format version 4, of release 0.4.0. The combining rules in this package are frozen.

It has the configuration, the model, the payload and the audit of version 3.
"""

from dataclasses import replace

from coframe.aggregation.weight_cap import compute_weight_cap
from coframe.formats.version3 import VERSION_3, VERSION_3_COMBINING
from coframe.formats.version4.result_check import Version4ResultCheck, choose_remedy
from coframe.protocol.record_rules import VERSION_4_RECORDS

VERSION_4_COMBINING = replace(
    VERSION_3_COMBINING,
    compute_weight_cap=compute_weight_cap,
    result_check_type=Version4ResultCheck,
    choose_remedy=choose_remedy,
)
VERSION_4 = replace(VERSION_3, version=4, combining=VERSION_4_COMBINING, records=VERSION_4_RECORDS)
