"""One area's private side of a run: its problem, its plans and its answers."""
