def check_precondition(condition: object, message: str) -> None:
    """Raise ``RuntimeError``, which no ``xfail`` marker here expects, if a test's setup did not have its effect."""
    if not condition:
        raise RuntimeError(f"precondition failed: {message}")
