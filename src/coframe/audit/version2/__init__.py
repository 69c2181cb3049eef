"""What the audit of format version 2 does differently."""
