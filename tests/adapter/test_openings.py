"""A model file's opening levels, in intraday runs and on a new day."""

import json
from dataclasses import replace

import numpy as np
import pytest
from tieline.area.model.inputs import AreaInputs
from tieline.study import InputError
from tieline.study.model_file import read_area_source

from tests.adapter.price_taker import HOUR_MS, PERIODS, START, by_own_model, inputs


def lake(**fields):
    return {"stores": {"lake_{t}": fields}}


def opened_by(name):
    return {"carried": {name: "lake_{t}"}}


def model(folder, first_row, bounds="", inflow=0, more=(), sense="=", **fields):
    """Water replaces gas, in periods 1 to 8."""
    hours = range(1, PERIODS + 1)
    rows = [f"b{t}: gas_{t} + hydro_{t} - out_{t} = 200" for t in hours]
    rows += [f"w1: lake_1 + hydro_1 {first_row}"]
    for t, mwh in zip(hours[1:], np.broadcast_to(inflow, PERIODS - 1), strict=True):
        rows += [f"w{t}: lake_{t} + hydro_{t} - lake_{t - 1} {sense} {mwh}"]
    costs = " + ".join(f"{80 + t} gas_{t}" for t in hours)
    return packed(folder, costs, [*rows, *more], bounds, **fields)


def hourly(row):
    return [f"h{t}: {row.format(t=t)}" for t in range(1, PERIODS + 1)]


def packed(folder, costs, rows, bounds="", **fields):
    (folder / "a.lp").write_text("\n".join(["Min", costs, "st", *rows, "Bounds", bounds, "End"]))
    file = {"solver": "model-file", "model_file": "a.lp", "exports": {"t": "out_{t}"}}
    file["shedding"] = {"shed_{t}": 1} if "shed_" in costs else {}
    file["stores"] = ["lake_{t}"] if any("lake_" in row for row in rows) else []
    (path := folder / "a.json").write_text(json.dumps(file | {"typical_price": 60} | fields))
    return read_area_source(path).decode()


def water_on_the_second_day(file):
    first = by_own_model(inputs(file, hour=0))
    second = by_own_model(inputs(file, first, hour=PERIODS))
    return by_own_model(inputs(file, second, 3, hour=PERIODS)).series["hydro_{t}"].sum()


@pytest.mark.parametrize("sense", ["=", "<="])
@pytest.mark.parametrize(
    "limit", ["lake_{t} >= 0", "reserve_{t} - lake_{t} <= 0", "hydro_{t} - 9 lake_{t} <= 200"]
)
def test_a_lake_that_a_number_opens_is_not_refilled(tmp_path, sense, limit):
    written = f"{sense} 2000", "", 0, hourly(limit), sense
    with pytest.raises(InputError, match=r'stores.lake_\{t\}: .*\{"first_inflow": '):
        inputs(model(tmp_path, *written), hour=0)
    file = model(tmp_path, *written, **lake(first_inflow=0))
    left = by_own_model(inputs(file, hour=0)).series["lake_{t}"][-1]
    assert water_on_the_second_day(file) == pytest.approx(left)


def test_an_opening_variable_takes_over_the_level_that_the_day_before_left(tmp_path):
    file = model(tmp_path, "- lake_0 = 0", "lake_0 = 2000")
    assert water_on_the_second_day(file) == pytest.approx(2000 - 8 * 200)


def test_a_cycle_begins_where_that_of_the_day_before_ended(tmp_path):
    first = by_own_model(inputs(model(tmp_path, "- lake_8 = 10", "lake_8 = 70", 10), hour=0))
    second = by_own_model(inputs(model(tmp_path, "- lake_8 = 10", "", 10), first, hour=PERIODS))
    assert second.series["lake_{t}"][0] == pytest.approx(80)


@pytest.mark.parametrize("name", ["lake_0", "lake_init"])
def test_the_row_of_an_opening_variable_is_past_once_its_period_is(tmp_path, name):
    first = by_own_model(inputs(model(tmp_path, f"- {name} = 10", f"{name} = 500", inflow=10)))
    wetter = model(tmp_path, f"- {name} = 11", f"{name} = 500", inflow=11)
    plan = by_own_model(inputs(wetter, first, 4))
    assert plan.series["hydro_{t}"].sum() == pytest.approx(500 + 4 * 10 + 4 * 11)


def test_an_opening_variable_takes_over_although_a_row_sets_it(tmp_path):
    file = model(tmp_path, "- lake_0 = 0", more=["init: lake_0 = 2000"])
    assert water_on_the_second_day(file) == pytest.approx(2000 - 8 * 200)


def test_a_level_at_the_beginning_of_its_period_takes_over_although_a_row_sets_it(tmp_path):
    rows = [*hourly("gas_{t} + hydro_{t} - out_{t} = 200"), "init: lake_1 = 2000"]
    rows += [f"w{t}: lake_{t + 1} + hydro_{t} - lake_{t} = 0" for t in range(1, 9)]
    file = packed(
        tmp_path, " + ".join(f"80 gas_{t}" for t in range(1, 9)), rows, **lake(at="beginning")
    )
    assert water_on_the_second_day(file) == pytest.approx(2000 - 8 * 200)


def test_a_final_level_that_refers_to_the_opening_still_binds_on_a_new_day(tmp_path):
    rows = ["init: lake_0 = 500", "final: lake_8 - lake_0 >= -100"]
    assert water_on_the_second_day(model(tmp_path, "- lake_0 = 0", more=rows)) == pytest.approx(100)


@pytest.mark.parametrize("first", [1, 2, 3])
def test_a_cycle_keeps_an_opening_with_a_negative_number(tmp_path, first):
    rows = ["cycle: lake_7 - lake__1 = 0", "w0: lake_0 - lake__1 + hydro_0 = 10"]
    rows += [f"w{t}: lake_{t} - lake_{t - 1} + hydro_{t} = 10" for t in range(1, PERIODS)]
    rows += [f"b{t}: gas_{t} + hydro_{t} - out_{t} = 200" for t in range(PERIODS)]
    costs = " + ".join(f"{90 - t} gas_{t}" for t in range(PERIODS))
    file = packed(tmp_path, costs, rows, "lake__1 <= 300", **opened_by("lake__{-t}"))
    plan = by_own_model(inputs(file, by_own_model(inputs(file, hour=0)), first, hour=0))
    assert plan.series["hydro_{t}"].sum() == pytest.approx(80)
    assert plan.series["lake_{t}"][-1] >= 70


@pytest.mark.parametrize("left", [1000, 996, 950])
@pytest.mark.parametrize(("first", "later"), [(20, range(21, 28)), (55, [20] * 7)], ids=str)
def test_a_declared_first_inflow_lets_a_new_day_go_on_from_what_was_left(
    tmp_path, left, first, later
):
    """The constant is their sum, so without that word it could be any level with any inflow."""
    numbers = f"= {1000 + first}", f"lake_8 >= {left}", later
    declared = model(tmp_path, *numbers, first_inflows={"lake_{t}": first})
    assert water_on_the_second_day(declared) == pytest.approx(first + sum(later))


@pytest.mark.parametrize(("bound", "rows"), [("opening = 500", []), ("", ["init: opening = 500"])])
def test_a_fixed_variable_without_a_period_is_an_opening_too(tmp_path, bound, rows):
    closed = model(
        tmp_path,
        "- opening = 10",
        bound,
        10,
        [*rows, "final: lake_8 >= 500"],
        **opened_by("opening"),
    )
    assert water_on_the_second_day(closed) == pytest.approx(80)
    emptied = model(tmp_path, "- opening = 10", bound, 10, rows, **opened_by("opening"))
    assert water_on_the_second_day(emptied) == pytest.approx(80)


def half_a_horizon_later(file, base, first=0):
    """A day has four periods, so that a model of eight begins again before it has ended."""
    brief = inputs(file, hour=0).brief
    brief.day_ms, brief.from_period = 4 * HOUR_MS, first
    brief.start_unix_ms += brief.day_ms
    return by_own_model(AreaInputs.over_horizon("a", inputs(file).content, brief, base))


DEAR_MORNING = " + ".join(f"{90 - t} gas_{t}" for t in range(1, 9))


@pytest.mark.parametrize("mwh", [700, 1000])
@pytest.mark.parametrize("is_old", [False, True])
def test_levels_at_the_periods_beginnings_go_on_from_where_the_horizon_rolls_to(
    tmp_path, mwh, is_old
):
    rows = hourly("gas_{t} + hydro_{t} - out_{t} = 200")
    rows += [f"w{t}: lake_{t + 1} + hydro_{t} - lake_{t} = 0" for t in range(1, 9)]
    file = packed(tmp_path, DEAR_MORNING, rows, f"lake_1 = {mwh}", **lake(at="beginning"))
    plan = by_own_model(inputs(file, hour=0))
    series = {n: row for n, row in plan.series.items() if not (is_old and "history/" in n)}
    later = half_a_horizon_later(file, replace(plan, series=series))
    assert later.series["hydro_{t}"].sum() == pytest.approx(max(mwh - 4 * 200, 0))


@pytest.mark.parametrize("opening", ["lake_0", "lake_init"])
def test_a_running_sum_keeps_its_carried_opening_while_periods_pass(tmp_path, opening):
    def file(start, bounds="", **fields):
        rows = hourly("gas_{t} + hydro_{t} - out_{t} = 200")
        for t in range(1, 9):
            rows += [f"w{t}: lake_{t} {''.join(f'+ hydro_{s + 1} ' for s in range(t))} {start}"]
        return packed(tmp_path, DEAR_MORNING, rows, bounds, **fields)

    carried = file(f"- {opening} = 0", f"{opening} = 1300", **opened_by(opening), **lake(mwh=1))
    first = by_own_model(inputs(carried, hour=0))
    for base in first, half_a_horizon_later(carried, first):
        assert half_a_horizon_later(carried, base, 2).series["hydro_{t}"].sum() == pytest.approx(
            500
        )
    by_number = half_a_horizon_later(file("= 1300", **lake(mwh=1, first_inflow=0)), first, 2)
    assert by_number.series["hydro_{t}"].sum() == pytest.approx(500)


@pytest.mark.parametrize(
    ("first_row", "bounds", "opens_at"),
    [
        ("- lake_8 = 0", "", 70),
        ("- lake_0 = 0", "lake_0 <= 900", 70),
        ("- lake_0 = 0", "lake_0 = 9", 9),
    ],
    ids=["a cycle", "a free opening", "a stated one"],
)
def test_a_model_with_a_start_takes_over_the_level_unless_it_states_one(
    tmp_path, first_row, bounds, opens_at
):
    first = by_own_model(inputs(model(tmp_path, "= 70", "lake_8 = 70", start=START), hour=0))
    tomorrow = model(tmp_path, first_row, bounds, start="2090-01-01T08:00Z")
    series = by_own_model(inputs(tomorrow, first, hour=PERIODS)).series
    assert series["lake_{t}"][0] + series["hydro_{t}"][0] == pytest.approx(opens_at)


@pytest.mark.parametrize("is_new", [False, True])
def test_a_row_still_sets_a_constant_in_an_intraday_run(tmp_path, is_new):
    def file(mw):
        return model(tmp_path, "= 2000", more=[f"c: most = {mw}", *hourly("hydro_{t} - most <= 0")])

    first = by_own_model(inputs(model(tmp_path, "= 2000") if is_new else file(100)))
    assert by_own_model(inputs(file(50), first, 4)).series["hydro_{t}"][4:] == pytest.approx(50)


def test_a_model_with_a_start_has_the_last_word_on_its_units(tmp_path):
    def file(start):
        return model(
            tmp_path, "= 0", more=["tripped: gas_0 - 300 on_0 <= 0", "off: on_0 = 0"], start=start
        )

    first = by_own_model(inputs(file(START), hour=0))
    plan = by_own_model(inputs(file("2090-01-01T08:00Z"), first, hour=PERIODS))
    assert plan.series["gas_0"] == pytest.approx(0)


@pytest.mark.parametrize("share", [0.5, 1])
def test_a_capacity_that_opens_a_lake_stays_if_the_file_says_so(tmp_path, share):
    def file(final):
        stated = lake(first_inflow=0) | {"carried": {"size": "as_stated"}}
        bounds, rows = f"size = 1000\nlake_8 >= {final}", hourly("lake_{t} - size <= 0")
        return model(tmp_path, f"- {share} size = 0", bounds, more=rows, **stated)

    plan = by_own_model(inputs(file(100), hour=0))
    for first in 0, 3:
        plan = by_own_model(inputs(file(40), plan, first, hour=PERIODS))
        assert plan.series["hydro_{t}"].sum() == pytest.approx(100 - 40)
        assert plan.series["size"] == pytest.approx(1000)
