"""The handlers of the commands that ``syntax`` declares, and their progress bars and tables."""
