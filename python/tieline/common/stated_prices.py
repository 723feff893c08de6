"""The note in which a plan that no run has made states its own end prices."""

import json

STATED_PRICES = "x-end_prices"


def stated_prices(plan_json: bytes) -> dict[str, list[float | None]]:
    """For each tie, a price for a MWh in each period. It is empty for a plan of a run."""
    if STATED_PRICES.encode() not in plan_json:
        return {}
    note = json.loads(plan_json).get(STATED_PRICES)
    return {
        tie: [price if isinstance(price, int | float) else None for price in row]
        for tie, row in (note if isinstance(note, dict) else {}).items()
        if isinstance(row, list)
    }
