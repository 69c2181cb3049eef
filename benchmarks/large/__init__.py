"""The preset `large`."""
