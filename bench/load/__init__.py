"""Runs beside what-ifs, readers, a flood of calls or open pages. See ../README.md."""
