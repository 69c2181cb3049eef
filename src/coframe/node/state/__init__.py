"""The replicated state: ledger transactions, and cached views of the records."""
