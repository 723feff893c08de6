"""A run that keeps hours which passed with no schedule, in every format. No area has a vote.

Each first version covers hours 0 to 8, and each later run opens at hour 11.
"""

from contextlib import nullcontext

import pytest
from tieline.area.model import as_recorded
from tieline.area.validator import validate
from tieline.study import InputError

from tests.adapter.price_taker import START, by_built_in_solver, by_own_model, inputs
from tests.adapter.test_openings import packed
from tests.catalogue.handmade import unit_document

pytest.importorskip("pypsa", reason="`make test` installs it")


def pglib(folder, demand, mwh):
    store = {"discharge_mw": 40, "charge_mw": 40, "capacity_mwh": 40, "initial_mwh": mwh}
    file = {"start": START, "time_periods": 8, "demand": demand, "reserves": 0}
    units = {"g": unit_document(0, 10, 999)}
    return file | {"thermal_generators": units, "storage": {"s": store | {"final_mwh": 0}}}


def network(demand, **store):
    file = {"solver": "pypsa", "start": START, "buses": {"b": {}}, "tie_bus": {"t": "b"}}
    file["shedding"] = {}
    file["generators"] = {"g": {"bus": "b", "p_nom": 10, "marginal_cost": 999}}
    return file | {"loads": {"town": {"bus": "b", "p_set": demand}}} | store


def storage_unit(folder, demand, mwh):
    unit = {"bus": "b", "p_nom": 40, "state_of_charge_initial": mwh}
    return network(demand, storage_units={"s": unit})


def store(folder, demand, mwh):
    return network(demand, stores={"s": {"bus": "b", "e_nom": 40, "e_initial": mwh}})


def model_file(folder, demand, mwh):
    """Its lake is counted in units of half a MWh."""
    rows = [f"b{t}: g_{t} + hydro_{t} - pump_{t} - out_{t} = {mw}" for t, mw in enumerate(demand)]
    for t in range(8):
        rest = f"- lake_{t - 1} = 0" if t else f"= {2 * mwh}"
        rows += [f"w{t}: lake_{t} + 2 hydro_{t} - 2 pump_{t} {rest}"]
    bounds = "\n".join(f"out_{t} free\nlake_{t} <= 80" for t in range(8))
    costs = " + ".join(f"999 g_{t}" for t in range(8))
    return packed(folder, costs, rows, bounds, start=START, stores={"lake_{t}": {"mwh": 0.5}})


HORIZONS = pytest.mark.parametrize(("hour", "first"), [(5, 6), (8, 3), (9, 2)])
STORES = [(file, by_built_in_solver) for file in (pglib, storage_unit, store)]
STORES += [(file, by_own_model) for file in (storage_unit, store)]
DAILY = {"start": None}


@HORIZONS
@pytest.mark.parametrize(("write", "solve"), STORES)
def test_a_store_has_just_what_the_last_plan_left_it(write, solve, hour, first):
    file = write(None, 0, 25) | DAILY
    base = solve(inputs(file, hour=0))
    for _ in range(2):  # The second run finds the hours unscheduled already.
        base = solve(inputs(file, base, first, hour, limit_mw=40), 50)
        assert base.flows_mw["t"][first:].sum() == pytest.approx(25, abs=1e-3)
        assert not base.flows_mw["t"][:first].any()


@HORIZONS
@pytest.mark.parametrize(("write", "solve"), STORES)
@pytest.mark.parametrize("measured_mwh", [0, 35])
def test_a_level_measured_in_those_hours_is_what_is_left_to_sell(
    write, solve, hour, first, measured_mwh
):
    file = write(None, 0, 25) | DAILY
    base = solve(inputs(file, hour=0))
    kind = next(key for key in ("storage", "storage_units", "stores") if key in file)
    file[kind]["s"]["measured"] = {"at": "2090-01-01T10:00Z", "level_mwh": measured_mwh}
    plan = solve(inputs(file, base, first, hour, limit_mw=40), 50)
    assert plan.flows_mw["t"][first:].sum() == pytest.approx(measured_mwh, abs=1e-3)


@pytest.mark.parametrize(("hour", "first"), [(5, 6), (8, 3), (11, 0), (9, 2)])
def test_a_model_files_lake_keeps_its_level_through_those_hours(tmp_path, hour, first):
    file = model_file(tmp_path, [0] * 8, 25)
    base = by_own_model(inputs(file, hour=0))
    file["start"] = f"2090-01-01T{hour:02}:00Z"
    plan = by_own_model(inputs(file, base, first, hour, limit_mw=40), 50)
    assert plan.flows_mw["t"][first:].sum() == pytest.approx(25, abs=1e-3)


def slow_unit(**more):
    """It gives 30 MW at home, and rises by 10 MW an hour."""
    unit = unit_document(20, 300, 10, ramp_up_limit=10, ramp_down_limit=10)
    unit |= {"unit_on_t0": 1, "power_output_t0": 30, "time_up_t0": 9, "time_down_t0": 0}
    return {
        "time_periods": 8,
        "demand": 30,
        "reserves": 0,
        "thermal_generators": {"g": unit | more},
    }


def slow_generator(**more):
    file = network(30) | DAILY
    ramps = {"ramp_limit_up": 1 / 30, "ramp_limit_down": 1 / 30, "p_init": 30}
    file["generators"]["g"] |= {"p_nom": 300, "marginal_cost": 10} | ramps | more
    return file


UNITS = pytest.mark.parametrize(
    ("write", "solve"),
    [
        (slow_unit, by_built_in_solver),
        (slow_generator, by_built_in_solver),
        (slow_generator, by_own_model),
    ],
)


@HORIZONS
@UNITS
def test_a_unit_begins_within_its_reach_of_the_last_plan(write, solve, hour, first):
    """In three hours it can have come to 60 MW, so the first open one has 70 at most."""
    base = solve(inputs(write(), hour=0))
    for opens in first, first, first + 1:
        base = solve(inputs(write(), base, opens, hour, limit_mw=500), 50)
        assert 30 + base.flows_mw["t"][first : first + 2] == pytest.approx([70, 80], abs=1e-3)


@HORIZONS
def test_a_measured_unit_has_had_only_the_hours_since(hour, first):
    base = by_built_in_solver(inputs(slow_unit(), hour=0))
    measured = {"at": "2090-01-01T10:00Z", "on": 1, "mw": 100, "since": "2089-12-31T00:00Z"}
    plan = by_built_in_solver(inputs(slow_unit(measured=measured), base, first, hour, 500), 50)
    assert plan.thermal["g"].output_mw[first] == pytest.approx(120, abs=1e-3)


@HORIZONS
def test_a_unit_that_tripped_in_those_hours_rests_for_its_minimum_time(hour, first):
    file = slow_unit(time_down_minimum=3)
    base = by_built_in_solver(inputs(file, hour=0))
    file["outages"] = {"g": {"from": "2090-01-01T09:00Z", "until": "2090-01-01T10:00Z"}}
    plan = by_built_in_solver(inputs(file, base, first, hour, limit_mw=500), 50)
    assert plan.thermal["g"].on[first : first + 2].tolist() == [False, True]


def test_a_roll_to_the_end_of_those_hours_leaves_a_unit_its_reach():
    base = by_built_in_solver(inputs(slow_unit(), hour=0))
    base = by_built_in_solver(inputs(slow_unit(), base, 3, 8, limit_mw=500), 50)
    plan = by_built_in_solver(inputs(slow_unit(), base, 0, 11, limit_mw=500), 50)
    assert plan.thermal["g"].output_mw[0] == pytest.approx(70, abs=1e-3)


def test_a_file_that_begins_in_those_hours_says_how_its_units_stand_then():
    base = by_built_in_solver(inputs(slow_unit(), hour=0))
    stopped = {"unit_on_t0": 0, "power_output_t0": 0, "time_up_t0": 0, "time_down_t0": 1}
    file = slow_unit(time_down_minimum=3, **stopped) | {"start": "2090-01-01T11:00Z"}
    plan = by_built_in_solver(inputs(file, base, 3, 9, limit_mw=500), 50)
    assert plan.thermal["g"].on[3:6].tolist() == [False, True, True]


def test_an_area_that_has_lost_its_plan_can_enter_a_run_on_the_same_horizon():
    plan = by_built_in_solver(inputs(slow_unit(), None, 3, 0, limit_mw=500), 50)
    assert plan.thermal["g"].output_mw[3] == pytest.approx(70, abs=1e-3)


@pytest.mark.parametrize("write", [pglib, storage_unit])
def test_an_area_that_has_lost_its_plan_enters_only_with_its_present_levels(write):
    file = write(None, 0, 25)
    with pytest.raises(InputError, match="first open period"):
        inputs(file, None, 3, 0)
    given = inputs(file | {"start": "2090-01-01T03:00Z"}, None, 3, 0, limit_mw=40)
    plan = by_built_in_solver(given, 50)
    assert plan.flows_mw["t"][3:].sum() == pytest.approx(25, abs=1e-3)
    assert not validate(inputs(file, plan, 4, 0, limit_mw=40), plan).violations


@pytest.mark.parametrize(("hour", "enters"), [(2, False), (3, True)])
def test_it_cannot_follow_an_earlier_measurement_through_the_lost_periods(hour, enters):
    file = pglib(None, 0, 25)
    file["storage"]["s"]["measured"] = {"at": f"2090-01-01T0{hour}:00Z", "level_mwh": 7}
    with nullcontext() if enters else pytest.raises(InputError, match="measured"):
        plan = by_built_in_solver(inputs(file, None, 3, 0, limit_mw=40), 50)
        assert plan.flows_mw["t"][3:].sum() == pytest.approx(7, abs=1e-3)


@pytest.mark.parametrize(
    ("then", "now"), [(slow_unit, slow_generator), (slow_generator, slow_unit)]
)
def test_an_area_can_change_its_format_in_a_lapse(then, now):
    base = by_built_in_solver(inputs(then(), hour=0))
    assert by_built_in_solver(inputs(now(), base, 3, 8))


def resting_unit():
    """It has been off for an hour as the file begins, and needs six."""
    stopped = {"unit_on_t0": 0, "power_output_t0": 0, "time_up_t0": 0, "time_down_t0": 1}
    rest = {"time_down_minimum": 6, "startup": [{"lag": 6, "cost": 0}]}
    units = {"g": unit_document(50, 100, 1, **rest, **stopped)}
    return slow_unit() | {"thermal_generators": units, "demand": 0}


def resting_generator():
    file = network(0) | DAILY
    stopped = {"committable": True, "up_time_before": 0, "down_time_before": 1, "min_down_time": 6}
    file["generators"]["g"] |= {"p_nom": 100, "p_min_pu": 0.5, "marginal_cost": 1} | stopped
    return file


@pytest.mark.parametrize(
    ("write", "solve"),
    [
        (resting_unit, by_built_in_solver),
        (resting_generator, by_built_in_solver),
        (resting_generator, by_own_model),
    ],
)
def test_a_unit_has_rested_in_the_periods_that_a_first_run_keeps(write, solve):
    plan = None
    for first in 4, 4, 2, 3:
        plan = solve(inputs(write(), plan, first, 0, 500), 50)
        mw = plan.series["generators/g/p"] if plan.series else plan.thermal["g"].output_mw
        assert mw.tolist() == pytest.approx([0] * 5 + [100] * 3)
        assert validate(inputs(write(), plan, first + 1, 0, 500), plan).valid


def test_an_earlier_releases_first_plan_is_checked_without_those_periods(monkeypatch):
    with monkeypatch.context() as earlier:
        earlier.setattr(as_recorded, "told_lapse", lambda file, *_: file)
        plan = by_built_in_solver(inputs(resting_generator(), None, 2, 0, 500), 50)
    assert plan.series["generators/g/p"].tolist() == [0] * 7 + [100]
    assert validate(inputs(resting_generator(), None, 2, 0, 500), plan).valid
