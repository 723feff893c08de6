"""A model file's final levels give way in a run that continues a version, and only then."""

import numpy as np
import pytest
from tieline.adapter import Dispatch
from tieline.area.engines.own.model import NoSolutionError
from tieline.area.validator import validate
from tieline.study import InputError

from tests.adapter.price_taker import PERIODS, by_own_model, inputs
from tests.adapter.test_openings import hourly, lake, model, packed

STORES = {"stores": ["lake_{t}"]}


@pytest.mark.parametrize(
    ("first_row", "bounds", "rows"),
    [
        ("= 510", "lake_8 >= 580", []),
        ("= 510", "lake_8 = 580", []),
        ("= 510", "", ["final: lake_8 >= 580", *hourly("lake_{t} >= 100")]),
        ("- lake_0 = 10", "lake_0 = 500", ["final: lake_0 - lake_8 = -80"]),
    ],
    ids=["bound", "fixed", "row", "from the opening"],
)
def test_a_declared_stores_final_level_gives_way_to_a_lower_inflow(
    tmp_path, first_row, bounds, rows
):
    def file(inflow):
        return model(tmp_path, first_row, bounds, inflow, rows, **STORES)

    plan = by_own_model(given := inputs(file(9), by_own_model(inputs(file(10))), 4))
    assert plan.series["lake_{t}"][-1] == pytest.approx(576)
    verdict = validate(given, plan)
    assert verdict.missed["lake_{t}"].mwh == pytest.approx(4)
    assert verdict.paid_cost == pytest.approx(200 * (85 + 86 + 87 + 88))
    dispatch = Dispatch({"t": np.zeros(4)}, {name: row[4:] for name, row in plan.series.items()})
    assert given.own_solver().priced_rows(dispatch, {"t": np.full(4, np.nan)})
    with pytest.raises(NoSolutionError):
        by_own_model(inputs(file(9)))


@pytest.mark.parametrize(("first", "hour", "lacking"), [(4, 0, 4), (0, PERIODS, 7)])
def test_a_cycle_gives_way_within_a_day_and_on_the_next(tmp_path, first, hour, lacking):
    def file(inflow, bounds=""):
        return model(tmp_path, "- lake_8 = 10", bounds, inflow, hourly("hydro_{t} >= 10"), **STORES)

    base = by_own_model(inputs(file(10, "lake_8 = 70"), hour=0))
    plan = by_own_model(inputs(file(9), base, first, hour))
    assert plan.series["lake_{t}"][-1] == pytest.approx(70 - lacking)


def test_a_stores_floor_does_not_give_way(tmp_path):
    def file(inflow):
        return model(
            tmp_path, "= 500", "lake_8 >= 500", inflow, hourly("lake_{t} >= 490"), **STORES
        )

    with pytest.raises(NoSolutionError):
        by_own_model(inputs(file(-20), by_own_model(inputs(file(0))), 7))


@pytest.mark.parametrize("mwh_a_unit", [1e-3, 1, 1e3])
@pytest.mark.parametrize("shedding", [500, 10_000])
def test_in_any_unit_a_lake_gets_all_spare_power_and_no_load_is_shed(
    tmp_path, mwh_a_unit, shedding
):
    def file(gas_mw):
        rows, full = [], 400 / mwh_a_unit
        for t in range(PERIODS):
            rest = f"- lake_{t - 1} = 0" if t else f"= {full}"
            rows += [
                f"b{t}: gas_{t} + shed_{t} + line_{t} - out_{t} = {400 if t < 4 else 100}",
                f"n{t}: hydro_{t} - pump_{t} - line_{t} = 0",
                f"d{t}: hydro_{t} - {mwh_a_unit} down_{t} = 0",
                f"u{t}: pump_{t} - {mwh_a_unit} up_{t} = 0",
                f"w{t}: lake_{t} + down_{t} - up_{t} {rest}",
                f"g{t}: gas_{t} <= {gas_mw}",
            ]
        costs = " + ".join(f"200 gas_{t} + {shedding} shed_{t}" for t in range(PERIODS))
        free = "".join(f"line_{t} free\n" for t in range(PERIODS))
        return packed(tmp_path, costs, rows, f"{free}lake_7 >= {full}", **lake(mwh=mwh_a_unit))

    series = by_own_model(inputs(file(150), by_own_model(inputs(file(300))), 4)).series
    assert series["lake_{t}"][-1] * mwh_a_unit == pytest.approx(4 * 50)
    assert series["shed_{t}"].sum() == pytest.approx(0)


@pytest.mark.parametrize("pond", ["+ pond_{t} - pond_{before}", ""], ids=["a pond", "a river"])
def test_a_lake_is_worth_what_the_plants_below_it_make_too(tmp_path, pond):
    rows = hourly("gas_{t} + 0.05 dam_{t} + plant_{t} - out_{t} = 200")
    for t in range(1, PERIODS + 1):
        rows += [f"u{t}: lake_{t} - lake_{t - 1} + dam_{t} = 20"]
        rows += [f"l{t}: plant_{t} - dam_{t} {pond.format(t=t, before=t - 1)} = 0"]
    costs = " + ".join(f"80 gas_{t + 1}" for t in range(PERIODS))
    bounds = "lake_0 = 900\nlake_8 >= 900" + "\npond_0 = 0" * bool(pond)
    with pytest.raises(InputError, match='"mwh"'):
        inputs(packed(tmp_path, costs, [row.replace("0.05", "0.9") for row in rows], bounds))
    file = packed(tmp_path, costs, rows, bounds, **lake(mwh=1.05))
    plan = by_own_model(inputs(file, by_own_model(inputs(file)), 2))
    assert plan.series["lake_{t}"][-1] == pytest.approx(900)
