"""Outages, and levels that go out of reach, in a PyPSA network."""

import json
from unittest.mock import MagicMock

import numpy as np
import pytest
from tieline.area.alone import go_alone
from tieline.area.model.inputs import AreaInputs
from tieline.area.validator import validate
from tieline.client import unit_outages
from tieline.client.errors import BadRequestError
from tieline.client.outage_change import Change
from tieline.client.outages import change_unit
from tieline.study import InputError
from tieline.v1.border_pb2 import Flow
from tieline.v1.coordinator_pb2 import Schedule

from tests.adapter.price_taker import START, by_built_in_solver, by_own_model, inputs

pytest.importorskip("pypsa", reason="`make test` installs it")

ROUTES = pytest.mark.parametrize("solve", [by_built_in_solver, by_own_model])
COAL = {"bus": "x", "p_nom": 200, "p_min_pu": 0.3, "marginal_cost": 10, "committable": True}
GAS = {"bus": "x", "p_nom": 500, "marginal_cost": [90] * 4 + [20] * 4}
LAKE = {"bus": "x", "p_nom": 100, "max_hours": 4, "cyclic_state_of_charge": True}


def network(generators=None, **more):
    return {
        "solver": "pypsa",
        "shedding": {},
        "tie_bus": {"t": "x"},
        "buses": {"x": {}, "cells": {}},
        "loads": {"town": {"bus": "x", "p_set": 200}},
        "generators": {"gas": GAS} | (generators or {}),
    } | more


def out(file, name, since, until=None):
    return file | {"recorded_outages": {name: {"from": since, "until": until}}}


def mw(plan, name="g"):
    return plan.series[f"generators/{name}/p"].round(3).tolist()


@ROUTES
@pytest.mark.parametrize("obstacle", [{"min_up_time": 10}, {"ramp_limit_shut_down": 0.25}], ids=str)
def test_a_unit_that_cannot_stop_in_time_runs_until_its_outage(solve, obstacle):
    file = network({"g": COAL | {"p_init": 200} | obstacle})
    plan = solve(inputs(out(file, "g", 6), solve(inputs(file)), 2))
    assert mw(plan) == [200] * 6 + [0] * 2


def test_a_unit_trips_if_pypsas_ramps_let_it_stop_only_from_a_higher_output():
    slow = {"marginal_cost": 91, "p_init": 60, "ramp_limit_up": 0.2, "ramp_limit_down": 0.2}
    file = network({"g": COAL | slow | {"shut_down_cost": 1e5}})
    plan = by_own_model(inputs(out(file, "g", 3), by_own_model(inputs(file)), 2))
    assert mw(plan) == [60] * 3 + [0] * 5


@ROUTES
@pytest.mark.parametrize("first", [1, 2])
def test_a_unit_without_a_minimum_is_off_and_keeps_its_minimum_down_time(solve, first):
    file = network({"g": COAL | {"p_min_pu": 0, "min_down_time": 4}})
    base = solve(inputs(file))
    plan = solve(inputs(out(file, "g", 2, 3), base, first))
    assert plan.series["generators/g/status"].tolist() == [1, 1, 0, 0, 0, 0, 1, 1]
    assert "on during an outage" in str(validate(inputs(out(file, "g", 2, 3), base, first), base))


@ROUTES
@pytest.mark.parametrize("until", [None, 4])
def test_a_unit_that_is_not_committable_returns_at_its_minimum(solve, until):
    ramps = {"ramp_limit_up": 0.2, "ramp_limit_down": 0.2}
    file = network({"g": COAL | ramps | {"committable": False, "p_min_pu": 0.5}})
    tripped = solve(inputs(broken := out(file, "g", 2, until), solve(inputs(file)), 2))
    plan = solve(inputs(broken if until else file, tripped, 4))
    assert mw(plan) == [200, 200, 0, 0, 100, 140, 180, 200]


@ROUTES
@pytest.mark.parametrize(("since", "last_mw"), [(6, [120, 80, 40]), (4, [200] * 3)])
def test_a_unit_that_is_not_committable_ramps_down_if_there_is_time(solve, since, last_mw):
    file = network({"g": COAL | {"committable": False, "p_min_pu": 0, "ramp_limit_down": 0.2}})
    plan = solve(inputs(out(file, "g", since), solve(inputs(file)), 1))
    assert mw(plan)[since - 3 : since + 1] == [*last_mw, 0]


def test_set_points_lapse_while_a_unit_returns():
    slow = {"p_set": 200, "min_down_time": 2, "ramp_limit_start_up": 0.5, "ramp_limit_up": 0.3}
    file = network({"g": COAL | slow | {"ramp_limit_shut_down": 0.5}})
    assert mw(by_own_model(inputs(out(file, "g", 2, 3)))) == [200, 200, 0, 0, 100, 160, 200, 200]


@ROUTES
def test_a_budget_leaves_out_cyclic_storage(solve):
    limit = {"type": "operational_limit", "carrier_attribute": "hydro", "sense": "<="}
    file = network(
        {"g": {"bus": "x", "p_nom": 50, "marginal_cost": 5, "carrier": "hydro"}},
        storage_units={"lake": LAKE | {"carrier": "hydro"}},
        global_constraints={"water": limit | {"constant": 250}},
    )
    plan = solve(inputs(file))
    assert sum(mw(plan)) == sum(mw(solve(inputs(file, plan, 4)))) == pytest.approx(250)


@ROUTES
def test_a_cycle_gives_way_while_its_charger_is_out_and_keeps_its_aim(solve):
    file = network(
        stores={"battery": {"bus": "cells", "e_nom": 200, "e_cyclic": True}},
        links={
            "charger": {"bus0": "x", "bus1": "cells", "p_nom": 100},
            "discharger": {"bus0": "cells", "bus1": "x", "p_nom": 100, "efficiency": 0.9},
        },
    )
    plan = solve(given := inputs(out(file, "charger", 4), solve(inputs(file)), 4))
    verdict = validate(given, plan)
    assert verdict.missed["stores/battery"].mwh == pytest.approx(200)
    assert verdict.paid_cost == pytest.approx(4 * 200 * 20)
    assert go_alone(given, verdict.penalty).cost == pytest.approx(4 * 200 * 20)
    assert solve(inputs(file, plan, 5)).series["stores/battery/e"][-1] == pytest.approx(200)


@ROUTES
@pytest.mark.parametrize(("name", "price"), [("peak load", 300), ("slack", 3000)])
def test_no_load_is_shed_to_close_a_cycle(solve, name, price):
    shedding = {"bus": "x", "p_nom": 1000, "marginal_cost": price}
    small = {"bus": "x", "p_nom": 250, "marginal_cost": 100}
    file = network({name: shedding, "small": small}, storage_units={"lake": LAKE})
    file["shedding"] = {f"generators/{name}/p": 1}
    plan = solve(inputs(out(file, "gas", 4), solve(inputs(file)), 4))
    assert not any(mw(plan, name))
    assert plan.series["storage_units/lake/state_of_charge"][-1] == pytest.approx(4 * 50)


@ROUTES
@pytest.mark.parametrize("money", [1, 150])
@pytest.mark.parametrize("name", ["peak load", "load shedding"])
def test_a_level_does_not_give_way_to_save_the_fuel_of_a_peaking_unit(solve, name, money):
    units = {
        "gas": {"bus": "x", "p_nom": 100, "marginal_cost": 20 * money},
        name: {"bus": "x", "p_nom": 500, "marginal_cost": 90 * money},
    }
    lake = {"bus": "x", "e_nom": 400, "e_initial": 300, "e_set": [None] * 7 + [300]}
    file = network(units, stores={"lake": lake})
    plan = solve(inputs(file, solve(inputs(file)), 4))
    assert plan.series["stores/lake/e"][-1] == pytest.approx(300)


def behind_links(**battery):
    links = {
        "charger": {"bus0": "x", "bus1": "cells", "p_nom": 100},
        "discharger": {"bus0": "cells", "bus1": "x", "p_nom": 100, "efficiency": 0.9},
    }
    battery |= {"bus": "cells", "e_nom": 200, "e_initial": 150}
    return network(stores={"battery": battery}, links=links)


@ROUTES
@pytest.mark.parametrize("tripped", ["charger", "battery"])
def test_a_least_final_level_gives_way_while_the_charger_is_out(solve, tripped):
    file = behind_links(e_min_pu=[0.1] * 7 + [0.75])
    plan = solve(given := inputs(out(file, tripped, 4), solve(inputs(file)), 4))
    assert mw(plan, "gas")[4:] == [200] * 4
    assert validate(given, plan).missed["stores/battery"].mwh == pytest.approx(150 - 20)
    assert solve(inputs(file, plan, 5)).series["stores/battery/e"][-1] == pytest.approx(150)


@ROUTES
def test_a_store_that_cannot_charge_leaks_below_its_floor_but_gives_nothing(solve):
    file = behind_links(e_min_pu=0.75, e_max_pu=0.75, standing_loss=0.1)
    plan = solve(inputs(out(file, "charger", 4), solve(inputs(file)), 4))
    assert plan.series["stores/battery/e"][-1] == pytest.approx(150 * 0.9**4, abs=1e-3)


@ROUTES
def test_a_full_storage_unit_whose_p_nom_is_halved_empties_as_fast_as_it_can(solve):
    def file(p_nom):
        unit = {"bus": "x", "p_nom": p_nom, "max_hours": 3, "state_of_charge_initial": 120}
        return network(storage_units={"s": unit | {"marginal_cost": 999}})

    plan = solve(inputs(file(20), solve(inputs(file(40))), 4))
    assert plan.series["storage_units/s/state_of_charge"][4:] == pytest.approx([100, 80, 60, 60])


@ROUTES
def test_a_recorded_outage_reaches_every_component_of_that_name(solve):
    file = network(
        {"site": {"bus": "x", "p_nom": 20}},
        storage_units={"site": LAKE},
        stores={"site": {"bus": "x", "e_nom": 50, "e_cyclic": True}},
    )
    series = solve(inputs(out(file, "site", 3))).series
    powers = "generators/site/p", "storage_units/site/p_store", "stores/site/p"
    assert not np.any([series[name][3:] for name in powers])


def test_an_outage_of_a_shared_name_is_refused():
    gateway = MagicMock()
    gateway.schedule.return_value = Schedule(version=1, flows=[Flow(mw=[0] * 8)])
    gateway.area.return_value.json = json.dumps(network(storage_units={"gas": LAKE})).encode()
    with pytest.raises(BadRequestError, match="gas: is the name of 2 components"):
        change_unit(gateway, "gas", Change(3), None)
    gateway.load_area.assert_not_called()


def test_a_network_is_refused_while_one_of_its_lines_is_out():
    file = network(lines={"l": {"bus0": "x", "bus1": "cells", "x": 1, "s_nom": 9}})
    with pytest.raises(BadRequestError, match=r"recorded_outages\.l: is a line"):
        unit_outages.warn_of_replacing(out({}, "l", 0), file)
    with pytest.raises(InputError, match=r"recorded_outages\.l: is a line"):
        inputs(out(file, "l", 0))
    over = out(file, "l", "2020-01-01T00:00Z", "2020-01-02T00:00Z")
    assert mw(by_built_in_solver(inputs(over)), "gas") == [200] * 8


def test_an_outage_that_was_recorded_without_times_counts_from_the_first_start():
    file = out(network({"g": COAL}), "g", 28) | {"x-events": {"first_start": START}}
    for hour, running in (0, 8), (24, 4), (48, 0):
        assert mw(by_built_in_solver(inputs(file, hour=hour))) == [200] * running + [0] * (
            8 - running
        )


def test_an_outage_by_time_goes_by_the_files_start_in_a_run_without_times():
    file = out(network({"g": COAL}, start=START), "g", "2090-01-01T04:00Z")
    assert mw(by_built_in_solver(inputs(file))) == [200] * 4 + [0] * 4


@pytest.mark.parametrize("after_a_restore", [False, True])
def test_a_level_from_the_files_start_does_not_serve_a_later_horizon(after_a_restore):
    lake = {"bus": "x", "e_nom": 500, "e_initial": 500}
    file = network({"gas": GAS | {"marginal_cost": 50}}, stores={"lake": lake}, start=START)
    base = None if after_a_restore else by_built_in_solver(inputs(file, hour=0))
    stale, fresh = inputs(file, hour=9), inputs(file | {"start": "2090-01-01T09:00Z"}, hour=9)
    stale.brief.rolled = after_a_restore
    if after_a_restore:
        with pytest.raises(InputError, match="must give the level of lake at that time"):
            AreaInputs.over_horizon("a", stale.content, stale.brief, base)
    else:
        plan = by_built_in_solver(AreaInputs.over_horizon("a", stale.content, stale.brief, base))
        assert plan.series["stores/lake/p"].sum() == pytest.approx(0)
    plan = by_built_in_solver(AreaInputs.over_horizon("a", fresh.content, stale.brief, base))
    assert plan.series["stores/lake/p"].sum() == pytest.approx(500)


@ROUTES
def test_a_unit_that_is_added_starts_from_off(solve):
    slow = {"ramp_limit_up": 0.2, "ramp_limit_start_up": 0.3}
    plan = solve(inputs(network({"g": COAL | slow}), solve(inputs(network())), 3))
    assert mw(plan) == [0, 0, 0, 60, 100, 140, 180, 200]


@pytest.mark.parametrize("p_nom", [100, 0])
@pytest.mark.parametrize(
    ("solve", "committable"),
    [(by_own_model, True), (by_own_model, False), (by_built_in_solver, False)],
)
def test_a_unit_that_is_derated_jumps_into_its_range(solve, committable, p_nom):
    unit = COAL | {"committable": committable, "ramp_limit_down": 0.2, "min_up_time": 9}
    plan = solve(
        inputs(network({"g": unit | {"p_nom": p_nom}}), solve(inputs(network({"g": unit}))), 3)
    )
    assert mw(plan) == [200] * 3 + [p_nom] * 5


def test_hours_whose_outages_were_forgotten_are_not_planned_again():
    file = out(network(), "x-forgotten", START, "2090-01-01T04:00Z")
    with pytest.raises(InputError, match="no longer kept"):
        inputs(file, hour=0).own_solver()


def test_a_poor_second_outlet_does_not_make_a_final_level_cheap():
    file = behind_links(e_min_pu=[0] * 7 + [0.75])
    file["links"]["leak"] = {"bus0": "cells", "bus1": "x", "p_nom": 1, "efficiency": 0.01}
    plan = by_built_in_solver(inputs(file, by_built_in_solver(inputs(file)), 4))
    assert plan.series["stores/battery/e"][-1] == pytest.approx(150)
