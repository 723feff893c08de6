"""A model file's opening levels, in intraday runs and on a new day."""

import json

import pytest
from tieline.study import InputError
from tieline.study.model_file import read_area_source

from tests.adapter.price_taker import PERIODS, by_own_model, inputs


def model(folder, first_row, bounds="", inflow=0, **fields):
    """Water replaces gas, in periods 1 to 8."""
    hours = range(1, PERIODS + 1)
    rows = [f"b{t}: gas_{t} + hydro_{t} - out_{t} = 200" for t in hours]
    rows += [f"w1: lake_1 + hydro_1 {first_row}"]
    rows += [f"w{t}: lake_{t} + hydro_{t} - lake_{t - 1} = {inflow}" for t in hours[1:]]
    costs = " + ".join(f"{80 + t} gas_{t}" for t in hours)
    return packed(folder, costs, rows, bounds, **fields)


def packed(folder, costs, rows, bounds="", **fields):
    (folder / "a.lp").write_text("\n".join(["Min", costs, "st", *rows, "Bounds", bounds, "End"]))
    file = {"solver": "model-file", "model_file": "a.lp", "exports": {"t": "out_{t}"}}
    (path := folder / "a.json").write_text(json.dumps(file | {"typical_price": 60} | fields))
    return read_area_source(path).decode()


def water_on_the_second_day(file):
    first = by_own_model(inputs(file, hour=0))
    second = by_own_model(inputs(file, first, hour=PERIODS))
    return by_own_model(inputs(file, second, 3, hour=PERIODS)).series["hydro_{t}"].sum()


@pytest.mark.parametrize("stores", [None, ["lake_{t}"]])
def test_a_new_day_is_refused_if_its_constant_would_refill_a_store(tmp_path, stores):
    with pytest.raises(InputError, match=r"start: is missing.*lake_\{t\}.*leaves 0"):
        water_on_the_second_day(model(tmp_path, "= 500", stores=stores))


def test_a_day_that_ends_at_its_opening_level_can_be_repeated(tmp_path):
    file = model(tmp_path, "= 510", "lake_8 >= 500", inflow=10)
    assert water_on_the_second_day(file) == pytest.approx(80)


def test_an_opening_variable_takes_over_the_level_that_the_day_before_left(tmp_path):
    file = model(tmp_path, "- lake_0 = 0", "lake_0 = 2000")
    assert water_on_the_second_day(file) == pytest.approx(2000 - 8 * 200)


def test_a_cycle_begins_where_that_of_the_day_before_ended(tmp_path):
    first = by_own_model(inputs(model(tmp_path, "- lake_8 = 10", "lake_8 = 70", 10), hour=0))
    second = by_own_model(inputs(model(tmp_path, "- lake_8 = 10", "", 10), first, hour=PERIODS))
    assert second.series["lake_{t}"][0] == pytest.approx(80)


def test_the_row_of_an_opening_variable_is_past_once_its_period_is(tmp_path):
    first = by_own_model(inputs(model(tmp_path, "- lake_0 = 10", "lake_0 = 500", inflow=10)))
    wetter = model(tmp_path, "- lake_0 = 11", "lake_0 = 500", inflow=11)
    plan = by_own_model(inputs(wetter, first, 4))
    assert plan.series["hydro_{t}"].sum() == pytest.approx(500 + 4 * 10 + 4 * 11)
