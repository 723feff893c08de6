"""A run after an area has followed one plan for two hours, and then another for two."""

import json

import numpy as np
import pytest
from tieline.area.model.inputs import AreaInputs
from tieline.v1.worker_pb2 import GetInputsResponse

from tests.adapter.price_taker import START, by_own_model, inputs
from tests.adapter.test_openings import packed
from tests.adapter.test_passed_periods import FORMATS, network

pytestmark = pytest.mark.xdist_group("pypsa")


def after_a_switch(file, solve, old_prices, new_prices):
    """The base plan is as `Switched` in internal/protocol/frozen joins it."""
    given = inputs(file, hour=0, limit_mw=10)
    old, new = (json.loads(solve(given, np.array(p)).to_json()) for p in (old_prices, new_prices))

    def each(join, old, new):
        return (
            join(old, new)
            if isinstance(old, list)
            else {k: each(join, old[k], new[k]) for k in old}
        )

    parts = {key: old[key] for key in ("flows", "thermal", "storage", "series") if key in old}
    base = new | each(lambda old, new: old[:2] + new[2:], parts, new)
    unfollowed = each(lambda old, new: [new[1], old[2]], parts, new)
    base["x-switches"] = [{"period": 2, "unfollowed": unfollowed}]
    message = GetInputsResponse(area="a", brief=given.brief, area_json=json.dumps(file).encode())
    message.brief.from_period, message.brief.run = 4, "run"
    message.base_plan_json = json.dumps(base).encode()
    return AreaInputs.from_message(message)


def opening_levels(folder, demand, mwh):
    rows = [f"b{t}: g_{t} + hydro_{t} - pump_{t} - out_{t} = {mw}" for t, mw in enumerate(demand)]
    rows += [f"w{t}: lake_{t + 1} - lake_{t} + hydro_{t} - pump_{t} = 0" for t in range(8)]
    bounds = "".join(f"out_{t} free\nlake_{t + 1} <= 40\n" for t in range(8)) + f"lake_0 = {mwh}"
    return packed(folder, " + ".join(f"999 g_{t}" for t in range(8)), rows, bounds, start=START)


@pytest.mark.parametrize(("write", "solve"), [*FORMATS, (opening_levels, by_own_model)])
@pytest.mark.parametrize(
    ("old_prices", "new_prices", "left_mwh"),
    [
        ([90, 80, 1, 2, 50, 51, 52, 53], [30, 31, 90, 91, 1, 2, 50, 51], 0),
        ([90, 80, 1, 2, 50, 51, 52, 53], [60, 3, 1, 2, 50, 51, 52, 53], 20),
        ([1, 2, 3, 4, 50, 51, 52, 53], [90, 80, 1, 2, 3, 4, 52, 53], 40),
    ],
    ids=["both sell 20", "one sells 20 and one buys 20", "both buy 20"],
)
def test_a_store_has_what_both_plans_have_left(
    write, solve, old_prices, new_prices, left_mwh, tmp_path
):
    """It begins with 20 MWh, of at most 40."""
    given = after_a_switch(write(tmp_path, [0] * 8, 20), solve, old_prices, new_prices)
    assert solve(given, 50).flows_mw["t"][4:].sum() == pytest.approx(left_mwh, abs=1e-3)


def test_a_generator_has_run_only_since_the_switch():
    file = network(0)
    unit = {"bus": "b", "p_nom": 10, "p_min_pu": 1, "marginal_cost": 20, "committable": True}
    file["generators"]["coal"] = unit | {"min_up_time": 4, "up_time_before": 0}
    given = after_a_switch(file, by_own_model, [1] * 8, [50] * 8)
    status = by_own_model(given, 1).series["generators/coal/status"]
    assert status.tolist() == [0, 0, 1, 1, 1, 1, 0, 0]
