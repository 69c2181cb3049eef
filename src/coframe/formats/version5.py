"""Format version 5, of release 0.5.0."""

from dataclasses import replace

from coframe.formats.version4 import VERSION_4

VERSION_5 = replace(VERSION_4, version=5)
