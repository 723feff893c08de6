"""Through a gap between two horizons, everything stays as the earlier one left it."""

import pytest
from tieline.study import InputError

from tests.adapter.price_taker import PERIODS, START, by_built_in_solver, by_own_model, inputs
from tests.adapter.test_lapses import network, storage_unit
from tests.adapter.test_openings import model
from tests.catalogue.handmade import unit_document


def test_a_model_files_lake_is_not_refilled(tmp_path):
    file = model(tmp_path, "- lake_0 = 0", "lake_0 = 2000")
    plan = by_own_model(inputs(file, hour=0))
    for first in 0, 0, 3:
        plan = by_own_model(inputs(file, plan, first, hour=3 * PERIODS))
        assert plan.series["hydro_{t}"].sum() == pytest.approx(2000 - 8 * 200)


def test_any_own_solver_is_given_the_levels_that_were_left():
    file = storage_unit(None, 0, 40)
    plan = by_built_in_solver(inputs(file, hour=0, limit_mw=3), 50)
    later = inputs(file, plan, hour=PERIODS + 1, limit_mw=3)
    assert later.own_past()["storage_units/s/state_of_charge"][-1] == pytest.approx(40 - 8 * 3)
    assert by_built_in_solver(later, 50).flows_mw["t"].sum() == pytest.approx(40 - 8 * 3)


@pytest.mark.parametrize("as_network", [False, True])
@pytest.mark.parametrize(("gap", "resting"), [(1, 3), (30, 0)])
def test_a_unit_rests_out_its_time_of_which_the_gap_is_a_part(as_network, gap, resting):
    unit = unit_document(5, 10, 20) | {"time_down_minimum": 6}
    unit |= {"unit_on_t0": 1, "time_up_t0": 1, "time_down_t0": 0, "power_output_t0": 10}
    file = {"start": START, "time_periods": 48, "demand": 0, "reserves": 0}
    file["thermal_generators"] = {"g": unit}
    if as_network:
        unit = {"bus": "b", "p_nom": 10, "p_min_pu": 0.5, "marginal_cost": 20, "min_down_time": 6}
        file = network(0, generators={"g": unit | {"committable": True}})
    plan = by_built_in_solver(inputs(file, hour=0, limit_mw=10), [50] * 6 + [1] * 2)
    later = by_built_in_solver(inputs(file, plan, hour=PERIODS + gap, limit_mw=10), 50)
    assert later.flows_mw["t"] == pytest.approx([0] * resting + [10] * (PERIODS - resting))


def test_a_budget_is_not_renewed_unless_its_file_begins_after_the_last_plan():
    budget = {"type": "operational_limit", "carrier_attribute": "", "sense": "<=", "constant": 30}
    file = network(0, global_constraints={"stock": budget})
    plan = by_built_in_solver(inputs(file, hour=0, limit_mw=10), 2000)
    with pytest.raises(InputError, match=r"start: .*stock"):
        inputs(file, plan, hour=PERIODS + 1)
    renewed = inputs(file | {"start": "2090-01-01T09:00Z"}, plan, hour=PERIODS + 1, limit_mw=10)
    assert by_built_in_solver(renewed, 2000).flows_mw["t"].sum() == pytest.approx(30)


def test_a_cyclic_store_does_not_choose_its_level_anew():
    unit = {"bus": "b", "p_nom": 10, "max_hours": 4, "cyclic_state_of_charge": True}
    file = network(0, storage_units={"s": unit})
    plan = by_built_in_solver(inputs(file, hour=0, limit_mw=10), [1] * 4 + [50] * 4)
    later = by_built_in_solver(inputs(file, plan, hour=9, limit_mw=10), [50] * 4 + [1] * 4)
    assert later.flows_mw["t"][:4].sum() == pytest.approx(0, abs=1e-3)


@pytest.mark.parametrize("solve", [by_built_in_solver, by_own_model])
@pytest.mark.parametrize("committable", [False, True])
@pytest.mark.parametrize(("before", "after", "mw"), [(50, 1, 0), (1, 50, 10)])
def test_no_ramp_reaches_across_a_gap_of_days(solve, committable, before, after, mw):
    unit = {"bus": "b", "p_nom": 10, "marginal_cost": 20, "committable": committable}
    unit |= {f"ramp_limit_{way}": 0.25 for way in ("up", "down")}
    if committable:
        unit |= {"ramp_limit_start_up": 0.25, "ramp_limit_shut_down": 0.25, "stand_by_cost": 1}
    file = network(0, generators={"g": unit})
    plan = solve(inputs(file, hour=0, limit_mw=10), before)
    assert solve(inputs(file, plan, hour=72, limit_mw=10), after).flows_mw["t"][0] == pytest.approx(
        mw
    )


def test_a_model_files_units_begin_as_it_states_if_its_file_says_so(tmp_path):
    ramps = [f"r{t}: gas_{t} - gas_{t - 1} <= 10" for t in range(1, 9)]
    file = model(tmp_path, "- lake_0 = 0", "lake_0 = 1600\ngas_0 = 200", more=ramps)
    file["carried"] = {"gas_0": {"from": "gas_{t}", "in_a_gap": "as_stated"}}
    plan = by_own_model(inputs(file, by_own_model(inputs(file, hour=0)), hour=3 * PERIODS))
    assert plan.series["gas_{t}"] == pytest.approx(200)
