"""What a reader of a delta, its audit or a revision learns of a site's logs."""
