"""The audit of format version 1, with two shares for each column. It serves rounds that precede `pool upgrade`."""
