"""What one organisation does for itself: the coordination service, or an area's operator.

docs/runbook.md has the procedures, and `tieline up` follows them too.
"""
