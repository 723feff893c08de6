"""Days of operation on a compressed clock, with every answer checked: `python -m bench.days`."""
