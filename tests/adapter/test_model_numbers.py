"""A model's units, constants and missing limits change no answer silently."""

import numpy as np
import pytest
from tieline.area.alone import go_alone
from tieline.area.engines.own.model import OwnModel
from tieline.area.validator import validate
from tieline.common.engine_error import EngineError
from tieline.solvers.relaxation import prices_only
from tieline.study import InputError
from tieline.study.model_file import read_area_source

from tests.adapter.price_taker import PERIODS, START, by_own_model, inputs
from tests.adapter.test_openings import hourly, lake, packed
from tests.cluster.rig import write_json

HOURS = range(1, PERIODS + 1)
GAS = " + ".join(f"50 gas_{t}" for t in HOURS)
BALANCES = hourly("gas_{t} - out_{t} = 100")


def small_lake(folder, per_mw, per_mwh, mwh, noise=0):
    """A turbine of 4 MW replaces gas."""
    rows = [f"b{t}: {1 / per_mw} hydro_{t} + {1 / per_mw} gas_{t} - out_{t} = 200" for t in HOURS]
    for t in HOURS:
        flows = f"{per_mwh / per_mw} hydro_{t} + {noise * per_mwh / per_mw} gas_{t}"
        rows += [f"w{t}: lake_{t} - lake_{t - 1} + {flows} = 0"]
    bounds = [f"lake_0 = {mwh * per_mwh}", *(f"hydro_{t} <= {4 * per_mw}" for t in HOURS)]
    costs = " + ".join(f"{(90 + t) / per_mw} gas_{t}" for t in HOURS)
    return packed(folder, costs, rows, "\n".join(bounds), **lake(mwh=1 / per_mwh))


@pytest.mark.parametrize("per_mw", [1e-3, 1, 1e3, 1e6])
@pytest.mark.parametrize("per_mwh", [1e-6, 1e-3, 1, 3.6e9])
@pytest.mark.parametrize("noise", [0, 1e-15])
def test_a_lake_gives_what_it_has_in_any_units(tmp_path, per_mw, per_mwh, noise):
    file = small_lake(tmp_path, per_mw, per_mwh, 6, noise)
    plan = by_own_model(inputs(file))
    for each in plan, by_own_model(inputs(file, plan, 3)):
        assert each.series["hydro_{t}"] / per_mw == pytest.approx([0] * 6 + [2, 4], abs=1e-3)
    assert not validate(inputs(small_lake(tmp_path, per_mw, per_mwh, 5.5, noise)), plan).valid


@pytest.mark.parametrize(("stores", "mwh"), [({"share_{t}": {"mwh": 1e5}}, 0.2), ({}, 1)])
def test_a_level_from_0_to_1_is_checked_in_mwh(tmp_path, stores, mwh):
    def file(opens):
        rows = [f"b{t}: gas_{t} + hydro_{t} - out_{t} = 100" for t in HOURS]
        rows += [f"w{t}: share_{t} - share_{t - 1} + 1e-5 hydro_{t} = 0" for t in HOURS]
        rows += [f"opens: share_0 = {opens}", "ends: share_8 >= 0.496"]
        bounds = "\n".join(f"share_{t} <= 1" for t in (0, *HOURS))
        return packed(tmp_path, GAS, rows, bounds, stores=stores)

    plan = by_own_model(inputs(file(0.5)))
    assert plan.series["hydro_{t}"].sum() == pytest.approx(400)
    assert not validate(inputs(file(0.5 - mwh / 1e5)), plan).valid


def test_so_is_an_output_from_0_to_1(tmp_path):
    def file(most):
        rows = [f"b{t}: gas_{t} + 500 load_{t} - out_{t} >= 500" for t in HOURS]
        bounds = "\n".join(f"load_{t} <= 1" for t in HOURS)
        return packed(tmp_path, GAS, [*rows, *hourly(f"load_{{t}} <= {most}")], bounds)

    assert not validate(inputs(file(0.799)), by_own_model(inputs(file(0.8)))).valid


def test_a_coefficient_that_no_unit_saves_from_being_dropped_is_rejected(tmp_path):
    rows = [*BALANCES, *hourly("gas_{t} - size <= 0")[:-1], "cap: gas_8 - 1e-10 size <= 100"]
    with pytest.raises(InputError, match="row cap gives size so small a coefficient"):
        inputs(packed(tmp_path, GAS, rows, "size <= 1e12"))


@pytest.mark.parametrize("integers", ["", "General", "Binary"])
def test_an_unbounded_model_is_called_unbounded(tmp_path, integers):
    def file(limit):
        costs = " ".join(f"+ 20 buy_{t} - 30 sell_{t} + on_{t}" for t in HOURS)
        rows = [*hourly("buy_{t} - sell_{t} - out_{t} = 100"), "some: on_1 + on_2 >= 1"]
        whole = [integers, *(f"on_{t}" for t in HOURS)] * bool(integers)
        bounds = [f"sell_{t} <= {limit if t == 5 else 50}" for t in HOURS]
        return packed(tmp_path, costs, rows, "\n".join([*bounds, *whole]))

    with pytest.raises(InputError, match=r"model_file: is unbounded: .* sell_5"):
        inputs(file("inf"))
    by_own_model(inputs(file(50)))


def test_so_is_one_that_fills_a_lake_for_nothing_beyond_the_horizon(tmp_path):
    hours = range(1, 2 * PERIODS + 1)
    rows = [f"b{t}: gas_{t} - pump_{t} - out_{t} = 100" for t in hours]
    rows += ["kept: " + " + ".join(f"pump_{t}" for t in hours) + " - worth >= 0"]
    costs = " + ".join(f"50 gas_{t}" for t in hours) + " - 40 worth"
    with pytest.raises(EngineError, match="unbounded"):
        by_own_model(inputs(packed(tmp_path, costs, rows, start=START), hour=0))


CONSTANTS = {
    "a number": (f"{GAS} + 2e9", [], ""),
    "a bound": (f"{GAS} + 2e9 one", [], "one = 1"),
    "a row": (f"{GAS} + 2e9 one", ["c: one = 1"], ""),
    "a series": (GAS + "".join(f" + 2.5e8 one_{t}" for t in HOURS), hourly("one_{t} = 1"), ""),
    "in a total": ("z", [f"total: {GAS} - z = -2e9"], ""),
}


@pytest.mark.parametrize(("costs", "rows", "bounds"), CONSTANTS.values(), ids=CONSTANTS)
def test_a_constant_counts_in_the_cost_and_in_no_gap(tmp_path, costs, rows, bounds):
    rows = [*(row.replace("h", "b") for row in BALANCES), *rows]
    totals = {"z": "total"} if costs == "z" else {}
    model = OwnModel(given := inputs(packed(tmp_path, costs, rows, bounds, totals=totals)))
    best = model.solve(prices_only(np.zeros((1, PERIODS)), 1e6), model.nothing_fixed())
    verdict, alone = validate(given, model.plan(best)), go_alone(given)
    assert (best.cost, verdict.cost) == pytest.approx([PERIODS * 5000] * 2)
    for shown in verdict.paid_cost, alone.cost, alone.least_cost:
        assert shown == pytest.approx(2e9 + PERIODS * 5000, abs=0.01)


@pytest.mark.parametrize(("sense", "sign"), [("MIN", 1), ("MAX", -1)])
def test_an_mps_file_has_the_constant_with_the_other_sign(tmp_path, sense, sign):
    lines = ["OBJSENSE", f" {sense}", "ROWS", " N cost", *(f" E b{t}" for t in HOURS), "COLUMNS"]
    lines += [f" gas_{t} cost {50 * sign} b{t} 1\n out_{t} b{t} -1" for t in HOURS]
    lines += ["RHS", f" r cost {-700 * sign}", *(f" r b{t} 100" for t in HOURS), "ENDATA"]
    (tmp_path / "a.mps").write_text("\n".join(lines))
    packed(tmp_path, GAS, BALANCES, model_file="a.mps")
    given = inputs(read_area_source(tmp_path / "a.json").decode())
    assert validate(given, by_own_model(given)).paid_cost == pytest.approx(700 + PERIODS * 5000)


def test_a_models_suffix_may_be_in_capitals(tmp_path):
    file = packed(tmp_path, GAS, BALANCES)
    (tmp_path / "a.lp").rename(tmp_path / "A.LP")
    stated = {key: value for key, value in file.items() if key != "packed_model"}
    write_json(tmp_path / "a.json", stated | {"model_file": "A.LP"})
    by_own_model(inputs(read_area_source(tmp_path / "a.json").decode()))
