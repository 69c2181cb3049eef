"""The handlers of ``coframe pool``."""
