"""Hand-sized studies for the plain model and the central solve."""

from pathlib import Path
from typing import Any

import numpy as np
from tieline.study import Study, load_study
from tieline.study.documents import write_json

from tests.catalogue.handmade import unit_document

Json = dict[str, Any]


def awkward_generator(random: np.random.Generator, money: float = 1) -> Json:
    """A unit on which every rule can bind, with curves and start-up costs in no sensible order."""

    def draw(low: int, high: int) -> int:
        return int(random.integers(low, high, endpoint=True))

    low, on = 10 * draw(0, 4), draw(0, 1)
    high = low + 10 * draw(0, 6)
    outputs_mw = np.linspace(low, high, draw(2, 4))
    steps = random.uniform(5, 30, len(outputs_mw) - 1) * np.diff(outputs_mw)
    costs = money * np.cumsum([draw(0, 300), *steps])
    lags = sorted(random.choice(range(1, 7), draw(1, 3), replace=False).tolist())
    return unit_document(
        low,
        high,
        price=0,
        ramp_up_limit=draw(0, 50),
        ramp_down_limit=draw(0, 50),
        ramp_startup_limit=max(low + draw(-3, 50), 0),
        ramp_shutdown_limit=max(low + draw(-3, 50), 0),
        time_up_minimum=draw(1, 4),
        time_down_minimum=draw(1, 3),
        must_run=on * (draw(1, 10) == 1),
        unit_on_t0=on,
        power_output_t0=draw(low, high) * on,
        time_up_t0=draw(1, 4) * on,
        time_down_t0=draw(1, 5) * (1 - on),
        startup=[{"lag": lag, "cost": money * draw(0, 300)} for lag in lags],
        piecewise_production=[
            {"mw": mw, "cost": cost} for mw, cost in zip(outputs_mw, costs, strict=True)
        ],
    )


def area(demand_mw: float | list[float], *generators: Json, **changes: Any) -> Json:
    named = {f"g{index}": unit for index, unit in enumerate(generators)}
    return {"demand": demand_mw, "reserves": 0, "thermal_generators": named} | changes


def tie(limit_mw: float, **changes: Any) -> Json:
    return {"from": "north", "to": "south", "kind": "hvdc", "limit_mw": limit_mw} | changes


def two_areas(folder: Path, periods: int, north: Json, south: Json, **ties: Json) -> Study:
    """Write a study to `folder`, and load it."""
    areas = {"north": north, "south": south}
    write_json(folder / "grid.json", {"periods": periods, "areas": list(areas), "ties": ties})
    for name, content in areas.items():
        write_json(folder / f"areas/{name}.json", {"time_periods": periods} | content)
    return load_study(folder)
