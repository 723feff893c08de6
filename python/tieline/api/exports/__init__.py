"""Schedules and plans in the forms that other programs read. docs/formats.md describes each."""
