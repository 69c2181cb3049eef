"""Pool directories, certificates, backup and restore, and the local cluster."""
