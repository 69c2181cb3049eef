"""Forged training runs, and provers that lie in the way that best survives the next exchange."""
