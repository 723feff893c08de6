"""A program's bound is on the file that it was given, and must hold for the run's true costs."""

from dataclasses import replace
from typing import Any

import numpy as np
import pytest
from tieline.area.engines.own.planner import OwnPlanner
from tieline.area.engines.planner import Bids
from tieline.area.model.inputs import AreaInputs
from tieline.common.solver_interface import Area, Result
from tieline.external.engine import ProgramEngine

from tests.area.handmade import PERIODS, RUNNING, inputs, plan
from tests.area.tasks.test_intraday import solve

HOT_OR_COLD = {"startup": [{"lag": 1, "cost": 5}, {"lag": 4, "cost": 1000}]}


def alone(area: AreaInputs) -> AreaInputs:
    del area.brief.ties[:]
    return area


def exact_answer(area: Area) -> Result:
    """The optimum of the file, read as a pglib-uc instance of its own."""
    (unit,) = area.file["thermal_generators"].values()
    unit = {key: value for key, value in unit.items() if key not in ("fixed_on", "trips_at")}
    padded = area.file["demand"] + [0] * (PERIODS - area.periods)
    (made,), cost = solve(alone(inputs(thermal_generators={"g": unit}, demand=padded)))
    found = made.thermal["g"]
    rows: dict[str, Any] = {"on": found.on, "mw": found.output_mw, "reserve_mw": found.reserve_mw}
    series = {
        f"thermal/g/{name}": np.asarray(row, float)[: area.periods] for name, row in rows.items()
    }
    return Result({}, series, bound=cost)


@pytest.mark.parametrize(
    ("unit", "past_mw", "cost"),
    [
        ({}, [], 1000 + 5 + 1000),
        ({}, [0, 0], 1000 + 5 + 1000),  # In the file, the restart comes too early to be hot.
        (RUNNING, [50, 50], 5 + 1000),
    ],
)
def test_a_quick_restart_does_not_make_the_bound_false(
    monkeypatch: pytest.MonkeyPatch, unit: Any, past_mw: list[float], cost: float
) -> None:
    kept = len(past_mw)
    base = replace(plan(past_mw + [0] * (PERIODS - kept)), flows_mw={})
    demand = [0, 0, 50, 0, 50, 0]
    area = alone(inputs(HOT_OR_COLD | unit, from_period=kept, base=base, demand=demand))
    monkeypatch.setattr(ProgramEngine, "plan", lambda self, _: exact_answer(self._area))
    nothing = np.zeros((0, PERIODS - kept, 2))
    found = OwnPlanner(area).plan(Bids(nothing, nothing[..., 1:], nothing[..., 0]), 1)
    assert (found.bound, solve(area)[1]) == pytest.approx((cost, cost))
