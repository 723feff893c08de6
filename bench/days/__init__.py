"""Days of operation on a compressed clock, with every answer checked. See ../README.md."""
