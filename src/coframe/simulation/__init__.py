"""Rounds in one process: the synthetic warehouse, genesis and calibration."""
