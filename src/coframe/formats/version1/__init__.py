"""Format version 1, of release 0.1.0. This package is frozen: it only verifies rounds and converts weights."""
