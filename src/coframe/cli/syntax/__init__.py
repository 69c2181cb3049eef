"""Every command's arguments, options and help. It imports only Click, so help and usage errors load no other code."""
