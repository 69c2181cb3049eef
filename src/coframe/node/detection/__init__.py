"""Failure detection: which nodes are healthy, and how far apart they are."""
