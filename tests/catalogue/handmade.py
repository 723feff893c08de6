"""Parts for building areas and ties by hand."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from tieline.area.model.plan import UnitPlan
from tieline.common.arrays import Floats
from tieline.generate.draft import BASE, COLD_SNAP, WIND_FORECAST, AreaDraft, Draft
from tieline.generate.ties import TieDraft
from tieline.generate.weather import Weather
from tieline.generate.witness import Operation
from tieline.study.area_file import ThermalGenerator


def unit_document(low: float, high: float, price: float, **changes: Any) -> dict[str, Any]:
    """A unit that is off, with one price a MW, free starts, and no ramp or time that binds."""
    return {
        "must_run": 0,
        "power_output_minimum": low,
        "power_output_maximum": high,
        "ramp_up_limit": high,
        "ramp_down_limit": high,
        "ramp_startup_limit": high,
        "ramp_shutdown_limit": high,
        "time_up_minimum": 1,
        "time_down_minimum": 1,
        "power_output_t0": 0,
        "unit_on_t0": 0,
        "time_up_t0": 0,
        "time_down_t0": 10,
        "startup": [{"lag": 1, "cost": 0}],
        "piecewise_production": [{"mw": mw, "cost": mw * price} for mw in sorted({low, high})],
    } | changes


def area(periods: int, *runs: tuple[dict[str, Any], Floats | Sequence[float]]) -> AreaDraft:
    """An area without reserves or weather, from its units and their outputs in the witness."""
    nothing = np.zeros(periods)
    units = {f"unit-{n}": ThermalGenerator(**unit) for n, (unit, _) in enumerate(runs, 1)}
    outputs = [np.array(mw, dtype=float) for _, mw in runs]
    plans = {name: UnitPlan(mw > 0, mw, nothing) for name, mw in zip(units, outputs, strict=True)}
    supply = sum(outputs, nothing)
    operation = Operation(Weather(supply, nothing, {}), plans, {}, supply, nothing)
    return AreaDraft(units, dict.fromkeys((BASE, COLD_SNAP, WIND_FORECAST), operation), None)


def add_tie(draft: Draft, start: str, end: str, limit_mw: float, flow_mw: Floats) -> TieDraft:
    """Add a tie named `start-end`, with the witness's flow on it."""
    draft.ties[f"{start}-{end}"] = tie = TieDraft(start, end, limit_mw, limit_mw, flow_mw)
    return tie


def isolate(draft: Draft, *areas: str) -> str:
    """Hand the ties of these areas to the largest of the others, and return its name."""
    others = [name for name in draft.areas if name not in areas]
    host = max(others, key=lambda name: supply_mw(draft, name).max(), default="")
    for name, tie in list(draft.ties.items()):
        tie.from_area, tie.to_area = (
            host if end in areas else end for end in (tie.from_area, tie.to_area)
        )
        if tie.from_area == tie.to_area:
            del draft.ties[name]
    return host


def supply_mw(draft: Draft, name: str) -> Floats:
    return draft.areas[name].operations[BASE].supply_mw


def hump(periods: int) -> Floats:
    """Rises evenly from 0 to exactly 1 in the middle period, and falls again."""
    middle = periods // 2
    return 1 - np.abs(np.arange(periods, dtype=float) - middle) / max(middle, 1)
