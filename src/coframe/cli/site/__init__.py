"""The handlers of ``coframe site``."""
