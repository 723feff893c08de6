"""However a daily model writes its state, the next day goes on from it."""

import re

import numpy as np
import pytest
from tieline.area.engines.own.model import NoSolutionError
from tieline.area.model.inputs import AreaInputs
from tieline.study import InputError
from tieline.study.model_file import read_area_source

from tests.adapter.price_taker import HOUR_MS, PERIODS, START, by_own_model, inputs
from tests.adapter.test_openings import (
    DEAR_MORNING,
    half_a_horizon_later,
    hourly,
    lake,
    model,
    opened_by,
    packed,
    water_on_the_second_day,
)

HOURS = range(3, 3 + PERIODS)


def daily(folder, rows, bounds="", costs="20 coal_{t} + 200 oil_{t}", names=None, **fields):
    """Each row with a {t} recurs in periods 3 to 10, where {s} and {r} are those before."""

    def written(*texts):
        lines = [text.format(t=t, s=t - 1, r=t - 2) + " " for text in texts for t in HOURS]
        for number, name in (names or {}).items():
            lines = [line.replace(f"{number} ", f"{name} ") for line in lines]
        return list(dict.fromkeys(lines))

    rows = [f"c{n}: {row}" for n, row in enumerate(written(*rows))]
    bounds = "\n".join(written(*bounds.split(";")))
    return packed(folder, " + ".join(written(costs)), rows, bounds, **fields)


def going_on(*series, rule="stays", names=None):
    """States that periods 1 and 2 of these series, which may have `names`, are earlier values."""
    stated = {f"{name}_{{n}}": {"from": f"{name}_{{t}}", "in_a_gap": rule} for name in series}
    for numbered, name in (names or {}).items():
        kind, number = numbered.split("_")
        if kind in series:
            stated.pop(f"{kind}_{{n}}", None)
            stated[name] = {"from": f"{kind}_{{t}}", "lag": 3 - int(number), "in_a_gap": rule}
    return stated


def two_days(file, series, before, after):
    """A series on both, when the second has also been planned again from its fourth period."""
    plan = first = by_own_model(inputs(file, hour=0, limit_mw=300), before)
    for period in 0, 3:
        plan = by_own_model(inputs(file, plan, period, hour=PERIODS, limit_mw=300), after)
    return np.append(first.series[series], plan.series[series])


BALANCE = "coal_{t} + oil_{t} - out_{t} = 0"
RAMPS = {
    "plain": ["coal_{t} - coal_{s} <= 10", "coal_{t} - coal_{s} >= -10"],
    "turned round": ["coal_{s} - coal_{t} >= -10"],
    "scaled": ["0.1 coal_{t} - 0.1 coal_{s} <= 1"],
    "with a reserve": ["coal_{t} + reserve_{t} - coal_{s} <= 10"],
    "by a parameter": ["coal_{t} - coal_{s} - ramp <= 0", "ramp = 10"],
    "by steps": ["coal_{t} - coal_{s} - rise_{t} + fall_{t} = 0", "rise_{t} <= 10"],
    "beside a peak": ["coal_{t} - coal_{s} <= 10", "coal_{t} - peak <= 0"],
    "within a size": ["coal_{t} - coal_{s} <= 10", "coal_{s} - size <= 0", "size = 300"],
    "set by a size": ["coal_{t} - coal_{s} <= 10", "coal_2 - 0.5 size = 0", "size = 200"],
    "by status": ["coal_{t} - coal_{s} - 10 on_{s} <= 0", "on_{t} = 1", "on_2 = 1"],
}


@pytest.mark.parametrize("names", [{}, {"coal_2": "coal_init", "on_2": "u0"}], ids=str)
@pytest.mark.parametrize("ramp", RAMPS)
def test_a_ramp_holds_across_midnight(tmp_path, ramp, names):
    file = daily(tmp_path, [BALANCE, *RAMPS[ramp]], "coal_2 = 100", names=names)
    file["carried"] = going_on("coal", *["on"] * (ramp == "by status"), names=names)
    file["carried"] |= {
        n: "as_stated" for n in ("ramp", "peak", "size") if n in "".join(RAMPS[ramp])
    }
    assert two_days(file, "coal_{t}", 50, 50) == pytest.approx(110 + 10 * np.arange(16))


def test_a_parameter_of_every_period_is_no_earlier_output(tmp_path):
    ramps = [f"coal_{t} - coal_{t - 1} <= 10" for t in HOURS[1:]]
    file = daily(tmp_path, [BALANCE, *ramps, "coal_{t} - size <= 0"], "size = 200")
    file["carried"] = {"size": "as_stated", "coal_{t}": "as_stated"}
    assert two_days(file, "coal_{t}", 1, 50)[-1] == pytest.approx(200)


def resting_unit(folder, names=None, **fields):
    fields["carried"] = going_on("on", names=names) | going_on("stop", rule="zero", names=names)
    rows = [BALANCE, "coal_{t} - 100 on_{t} = 0", "on_{s} - on_{t} - stop_{t} <= 0"]
    rows += ["on_{t} + stop_{t} + stop_{s} + stop_{r} <= 1", "on_2 = 1"]
    return daily(folder, rows, "stop_1 = 0;stop_2 = 0;Binary;on_{t}", names=names, **fields)


@pytest.mark.parametrize("names", [{}, {"on_2": "was_on", "stop_2": "last", "stop_1": "earlier"}])
@pytest.mark.parametrize("rested", [1, 2, 3])
def test_a_minimum_down_time_holds_across_midnight(tmp_path, names, rested):
    prices = [50] * (PERIODS - rested) + [1] * rested
    on = two_days(resting_unit(tmp_path, names=names), "on_{t}", prices, 50)
    assert np.flatnonzero(on < 0.5).tolist() == [PERIODS - rested + t for t in range(3)]


def test_a_stop_before_a_short_gap_counts_once(tmp_path):
    dated = resting_unit(tmp_path, start="2089-12-31T23:00Z")
    plan = by_own_model(inputs(dated, hour=-1, limit_mw=300), [50] * 7 + [1])
    plan = by_own_model(inputs(resting_unit(tmp_path), plan, hour=PERIODS, limit_mw=300), 50)
    assert plan.series["on_{t}"][[0, 2]] == pytest.approx([0, 1])


def test_only_the_water_that_was_released_arrives_below(tmp_path):
    rows = ["upper_{t} + lower_{t} + oil_{t} - out_{t} = 0", "lower_{t} - upper_{r} = 0"]
    bounds = "upper_1 = 100;upper_2 = 100;upper_{t} <= 30"
    file = daily(tmp_path, rows, bounds, "20 upper_{t} + 200 oil_{t}", carried=going_on("upper"))
    assert two_days(file, "lower_{t}", [1] * 6 + [50, 1], 1)[8:10] == pytest.approx([30, 0])


def test_two_openings_in_one_balance_are_told_apart(tmp_path):
    rows = [BALANCE, "pond_{t} - pond_{s} + coal_{t} - release_{s} = 0"]
    names = {"pond_2": "pond_init", "release_2": "release_init"}
    file = daily(tmp_path, rows, "pond_2 = 70;release_2 = 50;release_{t} = 5", names=names)
    file |= {"stores": ["pond_{t}"], "carried": going_on("pond", "release", names=names)}
    assert two_days(file, "coal_{t}", 1, 50).sum() == pytest.approx(70 + 50 + 15 * 5)


@pytest.mark.parametrize("opening", ["lake_0", "lake_init"])
@pytest.mark.parametrize("row", ["{} - 0.5 size = 0", "{} - 0.5 size >= 0"])
def test_an_opening_that_its_capacity_sets_or_limits_is_taken_over(tmp_path, opening, row):
    rows = [*hourly("lake_{t} - size <= 0"), f"init: {row.format(opening)}"]
    file = model(tmp_path, f"- {opening} = 0", f"size = 4000\n{opening} <= 2000", more=rows)
    file["carried"] = {opening: "lake_{t}", "size": "as_stated"}
    assert water_on_the_second_day(file) == pytest.approx(2000 - 8 * 200)


@pytest.mark.parametrize(
    "rows",
    [
        ["f: lake_init - size <= 0", "e: lake_init - 0.01 size >= 0"],
        hourly("2 lake_{t} - lake_init >= 0"),
    ],
    ids=["within a size that is chosen", "a floor by the opening"],
)
def test_a_dated_cycle_opens_at_what_was_left_whatever_else_uses_its_opening(tmp_path, rows):
    first = by_own_model(inputs(model(tmp_path, "= 70", "lake_8 = 70", start=START), hour=0))
    fields = {"more": [*rows, "cycle: lake_8 - lake_init = 0"], "start": "2090-01-01T08:00Z"}
    with pytest.raises(InputError, match=r'carried: must list.*"lake_init"'):
        inputs(model(tmp_path, "- lake_init = 0", **fields), hour=8)
    tomorrow = model(tmp_path, "- lake_init = 0", **fields, **opened_by("lake_init"))
    assert by_own_model(inputs(tomorrow, first, hour=8)).series["lake_{t}"] == pytest.approx(70)


@pytest.mark.parametrize("size", [("size = 100", []), ("", ["size = 100"])], ids=["bound", "row"])
@pytest.mark.parametrize(
    ("limit", "least", "most"),
    [
        ("soc_{t} - 0.3 size >= 0", 30, 100),
        ("soc_{t} - 0.4 soc_2 >= 0", 20, 100),
        ("soc_{t} - soc_{r} >= -10", 20, 100),
    ],
)
def test_a_limit_of_every_period_does_not_give_way(tmp_path, size, limit, least, most):
    rows = [BALANCE, "soc_{t} - soc_{s} + coal_{t} = 0", "soc_{t} - size <= 0", limit, *size[1]]
    bounds = f"soc_1 = 50;soc_2 = 50;coal_{{t}} free;out_{{t}} free;{size[0]}"
    file = daily(tmp_path, rows, bounds, "9000 oil_{t}", stores=["soc_{t}"])
    plan = by_own_model(inputs(file))
    soc = by_own_model(inputs(file, plan, 3, limit_mw=900), [1] * 4 + [8000]).series["soc_{t}"]
    assert (soc[-1], soc.max()) == pytest.approx((least, most))


def valley(folder, rows, **fields):
    rows = [*hourly("gas_{t} + hydro_{t} - out_{t} = 200"), *rows]
    return packed(folder, DEAR_MORNING, rows, **fields)


def running_sums(without=0):
    flows = ["" if t == without else f"+ hydro_{t}" for t in range(1, 9)]
    rows = [f"w{t}: lake_{t} {' '.join(flows[:t])} = 1500" for t in range(1, 9)]
    return rows + [f"idle: hydro_{without} = 0"] * bool(without)


BEGINNINGS = lake(at="beginning")
FROM_THE_SECOND = [f"w{t}: lake_{t + 1} + hydro_{t} - lake_{t} = 0" for t in range(2, 9)]
OPENED_BY_A_NUMBER = {
    "a fixed first level": ["w1: lake_2 + hydro_1 = 1500", *FROM_THE_SECOND],
    "running sums": running_sums(),
    "running sums that lack an hour": running_sums(without=7),
}


@pytest.mark.parametrize("rows", OPENED_BY_A_NUMBER.values(), ids=OPENED_BY_A_NUMBER)
def test_a_lake_that_a_number_opens_goes_on(tmp_path, rows):
    """The first day takes 4 times 200 MWh."""
    at = "beginning" if FROM_THE_SECOND[0] in rows else "end"
    file = valley(tmp_path, rows, **lake(at=at, mwh=1, first_inflow=0))
    first = by_own_model(inputs(file, hour=0))
    for kept in 0, 1, 2:
        plan = half_a_horizon_later(file, half_a_horizon_later(file, first, kept), 3)
        assert plan.series["hydro_{t}"].sum() == pytest.approx(700)


def test_a_cycle_of_levels_at_the_periods_beginnings_goes_on_from_its_first(tmp_path):
    rows = [f"w{t}: lake_{t % 8 + 1} + hydro_{t} - lake_{t} = {10 * t}" for t in range(1, 9)]
    first = by_own_model(inputs(valley(tmp_path, [*rows, "w0: lake_1 = 70"], **BEGINNINGS), hour=0))
    second = by_own_model(inputs(valley(tmp_path, rows, **BEGINNINGS), first, hour=PERIODS))
    assert second.series["lake_{t}"][0] == pytest.approx(70)


def test_a_days_fixed_energy_is_no_level(tmp_path):
    file = valley(tmp_path, ["quota: " + " + ".join(f"hydro_{t}" for t in range(1, 9)) + " = 900"])
    assert water_on_the_second_day(file) == pytest.approx(900)


@pytest.mark.parametrize(("rule", "mw"), [("zero", 0), ("as_stated", 5), ("stays", 30)])
def test_water_that_passed_in_a_gap_does_not_arrive_after_it(tmp_path, rule, mw):
    rows = ["upper_{t} + lower_{t} + oil_{t} - out_{t} = 0", "lower_{t} - upper_{r} = 0"]
    river = rows, "upper_1 = 5;upper_2 = 5;upper_{t} <= 30", "20 upper_{t} + 200 oil_{t}"
    plan = after_a_short_gap(tmp_path, *river, carried=going_on("upper", rule=rule))
    assert plan.series["lower_{t}"][:2] == pytest.approx(mw)


@pytest.mark.parametrize(
    ("rule", "mw"),
    [
        ({"moves_by": 60}, 0),
        ({"moves_by": 60, "falls_by": 10}, 200),
        ("as_stated", 0),
        ("stays", 240),
    ],
    ids=str,
)
def test_no_ramp_of_one_hour_reaches_across_a_short_gap(tmp_path, rule, mw):
    rows = [BALANCE, "coal_{t} - coal_{s} >= -60"]
    plan = after_a_short_gap(tmp_path, rows, "coal_2 = 60", carried=going_on("coal", rule=rule))
    assert plan.series["coal_{t}"][0] == pytest.approx(mw)


def after_a_short_gap(folder, *written, **fields):
    """Four hours lie between a dear day and a cheap one."""
    dated = daily(folder, *written, start="2089-12-31T20:00Z")
    plan = by_own_model(inputs(dated, hour=-4, limit_mw=300), 50)
    later = inputs(daily(folder, *written, **fields), plan, hour=PERIODS, limit_mw=300)
    return by_own_model(later, 1)


def drawdown(folder):
    rows = [BALANCE, "lake_{t} - lake_{s} + coal_{t} = 50", "lake_2 - lake_{t} <= 100"]
    return daily(
        folder, rows, "lake_2 = 3000", names={"lake_2": "lake_init"}, **opened_by("lake_init")
    )


def test_a_drawdown_counts_from_each_days_opening(tmp_path):
    assert two_days(drawdown(tmp_path), "lake_{t}", 1, 50)[-1] == pytest.approx(3400 - 100)


STATUS = ["coal_{t} - 300 on_{t} <= 0", "coal_{t} - 50 on_{t} >= 0"]


def coal_after_a_trip(folder, rows, trip, prices=50):
    """The new day's file says that the unit's openings hold as it states them."""
    names = {"coal_2": "coal_init", "start_2": "start_init"}
    series = [name for name in ("coal", "on", "start") if f"{name}_{{s}}" in "".join(rows)]
    usual = going_on(*series, names=names)

    def file(*more):
        stated = usual | {f"{name}_{{t}}": "as_stated" for name in series if more}
        bounds = "coal_2 = 0;Binary;on_{t}"
        return daily(folder, [BALANCE, *STATUS, *rows, *more], bounds, names=names, carried=stated)

    plan = by_own_model(inputs(file(), hour=0, limit_mw=300), prices)
    assert plan.series["coal_{t}"][-1] == pytest.approx(300)
    return by_own_model(inputs(file(trip), plan, hour=PERIODS, limit_mw=300), 50).series["coal_{t}"]


@pytest.mark.parametrize("trip", ["coal_{t} <= 0", "on_{t} = 0"])
@pytest.mark.parametrize("limit", ["coal_{s} - coal_{t} <= 50", "coal_{s} - 250 on_{t} <= 50"])
def test_no_ramp_leads_down_to_a_unit_that_has_tripped(tmp_path, limit, trip):
    assert coal_after_a_trip(tmp_path, [limit], trip) == pytest.approx(0)


@pytest.mark.parametrize("off", ["coal_3 <= 0", "on_3 = 0"])
@pytest.mark.parametrize("limit", ["coal_{s} - coal_{t} <= 50", "coal_{s} - 250 on_{t} <= 50"])
def test_a_unit_that_is_off_in_every_days_first_hour_has_not_tripped(tmp_path, limit, off):
    file = daily(tmp_path, [BALANCE, *STATUS, limit, off], "coal_2 = 0;Binary;on_{t}")
    file["carried"] = going_on("coal")
    plan = by_own_model(inputs(file, hour=0, limit_mw=300), 50)
    assert plan.series["coal_{t}"][-1] == pytest.approx(300)
    with pytest.raises(NoSolutionError):
        by_own_model(inputs(file, plan, hour=PERIODS, limit_mw=300), 50)


def test_no_ramp_leads_down_to_a_unit_that_has_tripped_for_some_hours(tmp_path):
    coal = coal_after_a_trip(tmp_path, ["coal_{s} - coal_{t} <= 50"], "coal_3 <= 0")
    assert coal[:2] == pytest.approx([0, 300])


def test_a_trip_ends_a_minimum_up_time(tmp_path):
    rows = ["on_{t} - on_{s} - start_{t} <= 0", "start_{t} + start_{s} - on_{t} <= 0"]
    rows += ["on_2 = 0", "start_2 = 0"]
    assert coal_after_a_trip(tmp_path, rows, "coal_{t} <= 0", [1] * 7 + [50]) == pytest.approx(0)


def test_a_lake_with_both_ends_fixed_rolls_whatever_its_inflows(tmp_path):
    """It opens and ends at 500 MWh, and only the seventh period has an inflow."""
    rows = ["w1: lake_2 + hydro_1 = 500", *FROM_THE_SECOND[:-2]]
    rows += ["w7: lake_8 + hydro_7 - lake_7 = 30", "w8: hydro_8 - lake_8 = -500"]
    file = valley(tmp_path, rows, **lake(at="beginning", first_inflow=0, last_inflow=0))
    assert water_on_the_second_day(file) == pytest.approx(30)


NO_STORES = {
    "a reserve": [
        "coal_{t} - 100 angle_{t} + 100 other_{t} = 0",
        "oil_{t} + 100 angle_{t} - 100 other_{t} - out_{t} = 0",
        "available_{t} - coal_{t} - reserve_{t} = 0",
        "coal_3 + reserve_3 <= 110",
        *(f"coal_{t} + reserve_{t} - coal_{t - 1} <= 10" for t in HOURS[1:]),
    ],
    "a counter": [
        BALANCE,
        "co_4 - 0.4 coal_3 = 0",
        *(f"co_{t + 1} - co_{t} - 0.4 coal_{t} = 0" for t in HOURS[1:]),
    ],
}


@pytest.mark.parametrize("rows", NO_STORES.values(), ids=NO_STORES)
def test_a_reserve_or_a_counter_is_no_store(tmp_path, rows):
    alike = {name: "as_stated" for name in ("coal_{t}", "co_{t}") if name[:-3] in "".join(rows)}
    assert two_days(daily(tmp_path, rows, carried=alike), "coal_{t}", 50, 50).min() > 100


def negative(series, spelling="{}({})"):
    rule = {"from": spelling.format(series, "{t}"), "in_a_gap": "stays"}
    return {spelling.format(series, "_{-t}"): rule}


def from_zero(folder, spelling, rows, bounds, **fields):
    """As `daily`, with periods 0 to 7 and an underscore for a minus."""

    def spelt(text):
        def name(found):
            return spelling.format(found[1], int(found[2]) - HOURS[0]).replace("-", "_")

        return re.sub(r"([a-z]+)_(\d+)", name, text)

    daily(folder, rows, bounds, exports={"t": spelling.format("out", "{t}")}, **fields)
    (folder / "a.lp").write_text(spelt((folder / "a.lp").read_text()))
    return read_area_source(folder / "a.json").decode()


def test_a_river_arrives_from_periods_with_negative_numbers(tmp_path):
    rows = ["coal_{t} + lower_{t} + oil_{t} - out_{t} = 0", "lower_{t} - coal_{r} = 0"]
    file = from_zero(tmp_path, "{}({})", rows, "coal_1 = 100;coal_2 = 100;coal_{t} <= 30")
    file["carried"] = negative("coal")
    assert two_days(file, "lower({t})", [1] * 6 + [50, 1], 1)[8:10] == pytest.approx([30, 0])


def test_a_lake_goes_on_from_a_period_with_a_negative_number(tmp_path):
    rows = [BALANCE, "lake_{t} - lake_{s} + coal_{t} = 0"]
    file = from_zero(
        tmp_path, "{}({})", rows, "lake_2 = 3000", stores=["lake({t})"], carried=negative("lake")
    )
    assert two_days(file, "coal({t})", 50, 50).sum() == pytest.approx(3000)


def test_a_lake_whose_outflow_lags_goes_on_from_a_negative_number(tmp_path):
    rows = [BALANCE, "lake_{t} - lake_{s} + coal_{s} = 0", "coal_{t} <= 100"]
    file = from_zero(tmp_path, "{}({})", rows, "lake_2 = 9000;coal_2 = 0")
    file["stores"] = {"lake({t})": {"at": "end", "mwh": 1}}
    file["carried"] = negative("lake") | negative("coal")
    assert two_days(file, "lake({t})", 50, 50) == pytest.approx(9000 - 100 * np.arange(16))


@pytest.mark.parametrize("spelling", ["{}({})", "{}(a_{})"])
def test_a_minimum_time_of_a_whole_day_reaches_back_by_negative_numbers(tmp_path, spelling):
    def named(series, t):
        return spelling.format(series, t).replace("-", "_")

    rows, bounds = [], [f"{named('on', -1)} = 1"]
    for t in range(PERIODS):
        coal, on, stop = (named(series, t) for series in ("coal", "on", "stop"))
        stops = " + ".join(named("stop", t - back) for back in range(PERIODS))
        rows += [f"{coal} - out({t}) = 0", f"{coal} - 300 {on} <= 0", f"{coal} - 150 {on} >= 0"]
        rows += [f"{named('on', t - 1)} - {on} - {stop} <= 0", f"{stops} + {on} <= 1"]
        bounds += [f"{named('stop', -t)} = 0" if t else "", f"out({t}) free"]
    bounds += ["Binary", *(named("on", t) for t in range(PERIODS))]
    costs = " + ".join(f"20 {named('coal', t)} + {named('stop', t)}" for t in range(PERIODS))
    rows = [f"c{n}: {row}" for n, row in enumerate(rows)]
    file = packed(tmp_path, costs, rows, "\n".join(bounds), exports={"t": "out({t})"}, stores=[])
    file["carried"] = negative("on", spelling) | negative("stop", spelling)
    on = two_days(file, spelling.format("on", "{t}"), [50] * 6 + [1, 1], 50)
    assert on == pytest.approx([1] * 6 + [0] * 8 + [1] * 2)


@pytest.mark.parametrize("spelling", ["upper({})", "upper(a_{})"])
@pytest.mark.parametrize("delay", [PERIODS + 1, 2 * PERIODS, 3 * PERIODS])
def test_a_river_that_takes_over_a_day_is_not_filled_again_at_midnight(tmp_path, spelling, delay):
    """With periods from 1, no variable has the number 0."""

    def upper(t):
        return spelling.format(t).replace("-", "_")

    hours = range(1, 1 + PERIODS)
    rows = [f"b{t}: {upper(t)} + lower({t}) + oil({t}) - out({t}) = 0" for t in hours]
    rows += [f"r{t}: lower({t}) - {upper(t - delay)} = 0" for t in hours]
    bounds = "\n".join(f"{upper(t - delay)} = 100\nout({t}) free" for t in hours)
    costs = " + ".join(f"20 {upper(t)} + 200 oil({t})" for t in hours)
    file = packed(tmp_path, costs, rows, bounds, exports={"t": "out({t})"}, stores=[])
    with pytest.raises(InputError, match=r"carried: must list.*\{-t\}"):
        inputs(file, hour=0)
    file["carried"] = negative("upper", spelling.replace("upper", "{}"))
    with pytest.raises(InputError, match="reaches back"):
        two_days(file, "lower({t})", 1, 1)


def test_a_negative_number_keeps_the_place_that_it_has_in_stored_plans(tmp_path):
    file = from_zero(tmp_path, "{}({})", [BALANCE, *RAMPS["plain"]], "coal_2 = 100")
    plan = by_own_model(inputs(file, limit_mw=300))
    assert plan.series["coal(_{t})"] == pytest.approx([0, 100] + [0] * 6)


def test_a_series_whose_name_ends_in_an_underscore_has_no_negative_numbers(tmp_path):
    rows = [f"b{t}: coal_{t} + coal__{t} - out_{t} = 0" for t in range(1, 9)]
    rows += [f"r{t}: coal_{t} - coal_{t - 1} <= 10" for t in range(1, 9)]
    costs = " + ".join(f"20 coal_{t} + 200 coal__{t}" for t in range(1, 9))
    file = packed(tmp_path, costs, rows, "coal_0 = 100")
    file["carried"] = going_on("coal") | {"coal__{t}": "as_stated"}
    assert two_days(file, "coal__{t}", 50, 50) == pytest.approx(0)


def test_a_named_status_and_start_are_told_apart(tmp_path):
    rows = ["on_{t} - on_{s} - start_{t} <= 0", "start_{t} + start_{s} - on_{t} <= 0"]
    names, bounds = {"on_2": "on_init", "start_2": "start_init"}, "on_2 = 0;start_2 = 0"
    file = daily(tmp_path, [BALANCE, *STATUS, *rows], bounds + ";Binary;on_{t}", names=names)
    file["carried"] = going_on("on", "start", names=names)
    assert two_days(file, "on_{t}", [1] * 7 + [500], 1)[7:10] == pytest.approx([1, 1, 0])


def test_a_lake_with_two_levels_in_each_period_goes_on(tmp_path):
    rows = [BALANCE, "closing_{t} - opening_{t} + coal_{t} = 0", "opening_3 = 3000"]
    rows += [f"opening_{t} - closing_{t - 1} = 0" for t in HOURS[1:]]
    file = daily(tmp_path, rows, stores={"closing_{t}": {"mwh": 1}})
    with pytest.raises(InputError, match="closing"):
        inputs(file, hour=0)
    file["carried"] = {"opening_3": "closing_{t}"}
    assert two_days(file, "coal_{t}", 50, 50).sum() == pytest.approx(3000)


def test_a_ramp_holds_where_a_model_of_two_days_begins_again_after_one(tmp_path):
    """As in daily use: the roll keeps the rest of today, and its own day begins later."""
    rows = [BALANCE, *RAMPS["plain"], "coal_{t} - out_{t} = 0"]
    file = daily(tmp_path, rows, "coal_2 = 100", "- coal_{t}", carried=going_on("coal"))
    plan = by_own_model(inputs(file, hour=0, limit_mw=900))
    for hour, first in (4, 2), (4, 4), (4, 6), (8, 3), (8, 5):
        brief = inputs(file, hour=0, limit_mw=900).brief
        brief.day_ms, brief.from_period = 4 * HOUR_MS, first
        brief.start_unix_ms += hour * HOUR_MS
        plan = by_own_model(AreaInputs.over_horizon("a", inputs(file).content, brief, plan))
        assert plan.series["coal_{t}"] == pytest.approx(110 + 10 * (hour + np.arange(PERIODS)))
