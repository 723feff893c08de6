"""Outages by period that a file with a `start` has taken over from one without."""

from typing import Final

# This is their `counted_from`. Their periods still have no date, as in the file that they are from.
MIDNIGHT: Final = "midnight"
