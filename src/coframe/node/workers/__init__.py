"""The processes of a node."""
