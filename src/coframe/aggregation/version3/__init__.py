"""What format version 3 changes in the gates, the outer step, the check of the result and the review."""
