"""A day of runs in which areas are absent."""
