"""The tables of a report, for an area that brings its own model."""

import json
from unittest.mock import Mock

import numpy as np
import pytest
from tieline.api.report import Report
from tieline.v1.gateway_pb2 import GetPlanResponse
from tieline.v1.worker_pb2 import GetInputsResponse

from tests.adapter.price_taker import PERIODS, by_own_model, inputs
from tests.adapter.test_model_new_days import FROM_THE_SECOND, valley
from tests.adapter.test_openings import lake

pytest.importorskip("pypsa", reason="`make test` installs it")

NETWORK = {
    "solver": "pypsa",
    "shedding": {},
    "tie_bus": {"t": "x"},
    "buses": {"x": {}},
    "loads": {"town": {"bus": "x", "p_set": 10}},
    "storage_units": {
        "lake": {"bus": "x", "p_nom": 10, "max_hours": 8, "state_of_charge_initial": 80}
    },
}


def report_of(file, base=None, first=0, hour=None):
    given = inputs(file, base, first, hour)
    sources = GetInputsResponse(area="a", brief=given.brief, area_json=json.dumps(file).encode())
    if base:
        sources.base_plan_json = base.to_json()
    schedule = Mock(flows_mw={"t": [0] * PERIODS}, end_prices_per_mwh={}, period_minutes=60)
    schedule.of_area.return_value, schedule.table = schedule, lambda columns, _: columns
    return Report(schedule, GetPlanResponse(inputs=sources, json=by_own_model(given).to_json()))


def test_a_networks_levels_are_listed_and_its_counters_are_not():
    report = report_of(NETWORK)
    assert report.levels == {"lake": pytest.approx([70, 60, 50, 40, 30, 20, 10, 0])}
    assert all(str(name).startswith("storage_units/lake/") for name in report.output)


def test_levels_that_are_numbered_by_beginnings_are_shown_at_the_ends(tmp_path):
    rows = ["w1: lake_2 + hydro_1 = 1500", *FROM_THE_SECOND]
    report = report_of(valley(tmp_path, rows, **lake(at="beginning")))
    assert report.levels["lake_{t}"] == pytest.approx(
        1500 - report.plan.series["hydro_{t}"].cumsum()
    )


def test_a_final_level_that_is_a_number_is_shown(tmp_path):
    rows = ["w1: lake_2 + hydro_1 = 1500", *FROM_THE_SECOND[:-1], "w8: hydro_8 - lake_8 = -700"]
    report = report_of(valley(tmp_path, rows, **lake(at="beginning", last_inflow=0)))
    assert report.levels["lake_{t}"][-1] == pytest.approx(700)


def lake_by_its_ends(inflows, final):
    """It opens at 1,500 MWh, and its last level is a number."""
    rows = [f"w{t}: lake_{t} + hydro_{t} - lake_{t - 1} = {inflows[t - 1]}" for t in range(1, 8)]
    return [*rows, "open: lake_0 = 1500", f"w8: hydro_8 - lake_7 = {inflows[7] - final}"]


@pytest.mark.parametrize("final", [0, 900])
def test_such_a_level_is_told_from_the_stated_inflow(tmp_path, final):
    rows = lake_by_its_ends([10] * PERIODS, final)
    report = report_of(valley(tmp_path, rows, **lake(last_inflow=10)))
    drawn = report.plan.series["hydro_{t}"].cumsum() - 10 * np.arange(1, 9)
    assert report.levels["lake_{t}"] == pytest.approx([*(1500 - drawn[:-1]), final])


def test_such_a_level_is_not_known_unless_the_inflow_is_stated(tmp_path):
    rows = lake_by_its_ends(range(PERIODS), 900)
    levels = report_of(valley(tmp_path, rows, **lake())).levels["lake_{t}"]
    assert np.isnan(levels).tolist() == [False] * 7 + [True]


@pytest.mark.parametrize(
    "balance",
    [
        lambda t, use: (1, 1, use),
        lambda t, use: (1 / use, 1 / use, 1),
        lambda t, use: (1, 1 - t / 1000, use),
    ],
    ids=["flows", "scaled", "leaks"],
)
def test_such_a_level_is_found_by_the_last_periods_own_coefficients(tmp_path, balance):
    """Each period brings 10 MWh, and the last ends at 700. A limit by the head is no balance."""
    rows = ["open: lake_1 = 1500", "late: hydro_8 = 10"]
    for t in range(1, 9):
        new, old, flow = balance(t, 1.5 if t % 2 == 0 else 1)
        level, rest = (f"{new} lake_{t + 1}", 10) if t < 8 else ("", 10 - 700)
        rows += [f"w{t}: {level} - {old} lake_{t} + {flow} hydro_{t} = {new * rest}"]
        rows += [f"head{t}: hydro_{t} - 0.5 lake_{t} <= 0"]
    file = valley(tmp_path, rows, **lake(at="beginning", last_inflow=10, mwh=1))
    assert report_of(file).levels["lake_{t}"][-1] == pytest.approx(700)
    second = by_own_model(inputs(file, by_own_model(inputs(file, hour=0)), hour=PERIODS))
    assert second.series["lake_{t}"][0] == pytest.approx(700)


@pytest.mark.parametrize("capacity", ["<= 1500", "- size <= 0", "- size_{t} <= 0"])
@pytest.mark.parametrize("final", [1500, 700])
def test_what_a_full_lake_spills_is_not_in_such_a_level(tmp_path, final, capacity):
    """It is full as the last period begins, and gets 300 MWh of which it can use 150 at most."""
    rows = [f"w{t}: lake_{t + 1} - lake_{t} + hydro_{t} <= 300" for t in range(1, 8)]
    rows += [
        f"w8: hydro_8 - lake_8 <= {300 - final}",
        "open: lake_1 = 1500",
        "full: lake_8 >= 1500",
    ]
    rows += [f"size{t}: lake_{t} {capacity.format(t=t)}" for t in range(2, 9)]
    rows += [f"built{t}: size_{t} = 1500" for t in range(1, 9)]
    rows += ["late: hydro_8 <= 150", "built: size = 1500"]
    stated = lake(at="beginning", last_inflow=300) | {"carried": {"size": "as_stated"}}
    file = valley(tmp_path, rows, **stated)
    assert report_of(file).levels["lake_{t}"][-1] == pytest.approx(1500)
    second = by_own_model(inputs(file, by_own_model(inputs(file, hour=0)), hour=PERIODS))
    assert second.series["lake_{t}"][0] == pytest.approx(1500)


def test_such_a_level_is_shown_where_a_day_has_ended_within_the_kept_periods(tmp_path):
    rows = ["open: lake_1 = 1500", "w1: lake_2 + hydro_1 - lake_1 = 0", *FROM_THE_SECOND[:-1]]
    file = valley(
        tmp_path, [*rows, "w8: hydro_8 - lake_8 = -700"], **lake(at="beginning", last_inflow=0)
    )
    report = report_of(file, by_own_model(inputs(file, hour=0)), 4, hour=4)
    assert report.levels["lake_{t}"][3] == pytest.approx(700)
