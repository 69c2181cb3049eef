"""Bundles, recomputation of rounds, history checks and explanation."""
