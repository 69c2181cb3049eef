"""Coroutine and child process primitives."""
