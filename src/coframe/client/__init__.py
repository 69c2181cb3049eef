"""The client of a pool's HTTP API, which sites, administrators and auditors share."""
