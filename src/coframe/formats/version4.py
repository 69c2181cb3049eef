"""Format version 4, of release 0.4.0. It has the configuration, the model, the payload and the audit of version 3."""

from dataclasses import replace

from coframe.aggregation.rules import VERSION_4_COMBINING
from coframe.formats.version3 import VERSION_3
from coframe.protocol.record_rules import VERSION_4_RECORDS

VERSION_4 = replace(VERSION_3, version=4, combining=VERSION_4_COMBINING, records=VERSION_4_RECORDS)
