"""Schedules and plans in the forms that other programs read. docs/exports.md describes each."""
