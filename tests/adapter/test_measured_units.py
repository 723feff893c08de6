"""A measurement or a late outage means the same in the built-in format and in PyPSA's."""

import json
from datetime import UTC, datetime, timedelta
from functools import cache
from random import Random

import numpy as np
import pytest
from tieline.area.model.inputs import AreaInputs
from tieline.study import parse_area
from tieline.study.times import time_text

from tests.adapter.price_taker import (
    PERIODS,
    START,
    brief_of,
    by_built_in_solver,
    by_own_model,
    inputs,
)
from tests.cluster.test_real_state import COAL, PYPSA_COAL

pytest.importorskip("pypsa", reason="`make test` installs it")

HOURS = 60


def time(hour):
    return time_text(datetime(2090, 1, 1, tzinfo=UTC) + timedelta(hours=hour))


def unit(at, mw, held, **more):
    return {
        "measured": {"at": time(at), "on": int(mw > 0), "mw": mw, "since": time(at - held)}
    } | more


def pglib_uc(events, outages):
    lake = {"discharge_mw": 20, "capacity_mwh": 9000, "initial_mwh": 5000, "final_mwh": 0}
    file = {"start": START, "time_periods": HOURS, "demand": 0, "reserves": 0}
    lake |= {"inflow_mw": 5, "cost_per_mwh": 10}
    file |= {"thermal_generators": {"coal": COAL}, "storage": {"lake": lake}}
    return file | {"x-events": events, "recorded_outages": outages}


def pypsa(events, outages):
    lake = {"bus": "x", "p_nom": 20, "max_hours": 450, "p_min_pu": 0, "marginal_cost": 10}
    lake |= {"state_of_charge_initial": 5000, "inflow": 5, "spill_cost": 1}
    file = {"solver": "pypsa", "start": START, "tie_bus": {"t": "x"}, "buses": {"x": {}}}
    file |= {"generators": {"coal": PYPSA_COAL}, "storage_units": {"lake": lake}, "shedding": {}}
    return file | {"x-events": events, "recorded_outages": outages}


ROUTES = [(pglib_uc, by_built_in_solver), (pypsa, by_built_in_solver), (pypsa, by_own_model)]


def coal_mw(plan):
    mw = plan.series["generators/coal/p"] if plan.series else plan.thermal["coal"].output_mw
    return (mw.round(3) + 0).tolist()


@cache
def at_full_output(write):
    return by_built_in_solver(inputs(write({}, {}), hour=0, limit_mw=500), 50)


@pytest.mark.parametrize(("write", "solve"), ROUTES[::2])
@pytest.mark.parametrize("mw", [20, 93, 96])
def test_a_unit_that_is_starting_ramps_from_under_its_minimum(write, solve, mw):
    file = write({"units": {"coal": [unit(4, mw, 1)]}}, {})
    plan = solve(inputs(file, at_full_output(write), 4, 0, 500), 50)
    assert coal_mw(plan)[4:] == [mw + 100, mw + 200, mw + 300, 400]


@pytest.mark.parametrize(("write", "solve"), ROUTES)
@pytest.mark.parametrize(
    ("measured", "price", "right_mw"),
    [
        ([unit(4, 0, 0)], 50, [0, 0, 0, 100]),
        ([unit(4, 0, 2)], 50, [0, 100, 200, 300]),
        ([unit(1, 0, 2)], 50, [300, 400, 400, 400]),
        ([unit(4, 100, 0)], 1, [100, 100, 100, 0]),
        ([unit(4, 100, 9)], 1, [0, 0, 0, 0]),
        ([unit(4, 408, 9)], 1, [300, 200, 100, 0]),
        ([unit(3, 100, 9), unit(2, 0, 0)], 50, [300, 400, 400, 400]),
        ([unit(3, 100, 9), unit(5, 0, 0)], 50, [300, 400, 400, 400]),
        ([unit(3, 100, 9), unit(4, 0, 0, withdrawn=True)], 50, [300, 400, 400, 400]),
    ],
    ids=str,
)
def test_the_first_open_period_follows_from_the_measurement(
    write, solve, measured, price, right_mw
):
    """The unit was to give 400 MW throughout."""
    base = at_full_output(write)
    file = write({"units": {"coal": measured}}, {})
    plan = solve(inputs(file, base, 4, 0, 500), price)
    assert coal_mw(plan) == [400] * 4 + right_mw
    if len(measured) == 1:  # It counts once, whichever periods a later run keeps.
        for first, hour in (5, 0), (0, 4), (0, 6):
            later = by_built_in_solver(inputs(file, plan, first, hour, 500), price)
            assert coal_mw(later)[: PERIODS - hour] == coal_mw(plan)[hour:]


@pytest.mark.parametrize(("write", "solve"), ROUTES)
def test_a_measurement_counts_in_a_first_run_and_after_the_roll_that_dropped_its_period(
    write, solve
):
    def version(at, base, hour):
        file = write({"units": {"coal": [unit(at, 0, 0)]}} if at is not None else {}, {})
        return solve(inputs(file, base, 0, hour, 500), 50)

    assert coal_mw(version(0, None, 0))[:5] == [0, 0, 0, 100, 200]
    rolled = version(None, version(None, None, 0), PERIODS)
    for _ in range(2):
        rolled = version(PERIODS - 2, rolled, PERIODS)
        assert coal_mw(rolled)[:3] == [0, 100, 200]


@pytest.mark.parametrize(("write", "solve"), ROUTES[:2])
@pytest.mark.parametrize(("first", "hour"), [(0, 12), (5, 7)])
def test_a_unit_that_is_measured_after_a_gap_has_no_room_to_have_moved(write, solve, first, hour):
    def first_mw(events):
        given = inputs(write(events, {}), at_full_output(write), first, hour, 500)
        return coal_mw(solve(given, 1))[first]

    assert first_mw({}) == 0
    assert first_mw({"units": {"coal": [unit(12, 400, 21)]}}) == 300


@pytest.mark.parametrize(("write", "solve"), ROUTES[:2])
@pytest.mark.parametrize(("initial_state", "first_mw"), [(None, 200), ("planned", 0)])
def test_planned_initial_conditions_do_not_count_after_a_gap(write, solve, initial_state, first_mw):
    file = write({}, {}) | {"start": time(12), "initial_state": initial_state}
    assert coal_mw(solve(inputs(file, at_full_output(write), 0, 12, 500), 1))[0] == first_mw


@pytest.mark.parametrize("sign", [1, -1])
def test_a_pypsa_link_returns_by_its_ramp_from_an_outage_in_kept_periods(sign):
    buses = dict(zip(("bus0", "bus1")[::sign], ("plant", "x"), strict=True))
    link = buses | {"p_nom": 400, "p_min_pu": -1, "ramp_limit_up": 0.25, "ramp_limit_down": 0.25}
    file = pypsa({}, {}) | {"buses": {"x": {}, "plant": {}}, "links": {"cable": link}}
    file["generators"] = {"water": {"bus": "plant", "p_nom": 400}}
    base = by_built_in_solver(inputs(file, hour=0, limit_mw=500), 50)
    file["recorded_outages"] = {"cable": {"from": 2, "x-actual_from": 2, "until": 3}}
    plan = by_built_in_solver(inputs(file, base, 4, 0, 500), 50)
    assert sign * plan.series["links/cable/p"] == pytest.approx([400] * 4 + [200, 300, 400, 400])


def test_a_trip_that_a_run_has_counted_stays_counted_once_it_is_repaired():
    trip = {"from": 3, "x-actual_from": 3}
    file = pglib_uc({}, {"coal": trip})
    plan = by_built_in_solver(inputs(file, at_full_output(pglib_uc), 4, 0, 500), 50)
    file = pglib_uc({}, {"coal": trip | {"until": 4, "x-stamped": True}})
    assert coal_mw(by_built_in_solver(inputs(file, plan, 4, 0, 500), 50))[4:] == [0, 0, 100, 200]


@pytest.mark.parametrize(("first", "hour"), [(5, 0), (0, 5), (2, 3)])
def test_a_unit_rests_while_it_is_left_out_whatever_a_replaced_run_began_from(first, hour):
    file = pglib_uc({"units": {"coal": [unit(1, 400, 6)]}}, {})
    plan = by_built_in_solver(inputs(file, at_full_output(pglib_uc), 4, 0, 500), 50)
    plan = by_built_in_solver(inputs(file | {"thermal_generators": {}}, plan, 2, 0, 500), 50)
    plan = by_built_in_solver(inputs(file, plan, first, hour, 500), 50)
    assert coal_mw(plan)[first:][:3] == [100, 200, 300]  # It has had its three hours' rest.


@pytest.mark.parametrize(
    ("is_left_out", "measured"),
    [(False, []), (True, [unit(16, 0, 10)]), (True, [])],
    ids=["in the file", "left out and measured", "left out"],
)
def test_a_unit_has_rested_since_its_outage_began(is_left_out, measured):
    def write(events, coal):
        outages = {"coal": [{"from": time(6), "until": time(9), "x-actual_from": time(6)}]}
        return pglib_uc(events, outages) | {"thermal_generators": coal}

    slow = {"coal": COAL | {"time_down_minimum": 10, "startup": [{"lag": 10, "cost": 0}]}}
    given = inputs(write({}, {} if is_left_out else slow), at_full_output(pglib_uc), 0, 8, 500)
    plan = by_built_in_solver(given, 50)
    file = write({"units": {"coal": measured}}, slow)
    assert coal_mw(by_built_in_solver(inputs(file, plan, 0, 16, 500), 50))[:2] == [100, 200]


@pytest.mark.parametrize("hours", [[8], [7, 14, 21], [8, 16, 24]])
def test_a_unit_that_was_left_out_has_rested_on_after_a_short_outage(hours):
    outages = {"coal": [{"from": time(4), "until": time(5), "x-actual_from": time(4)}]}
    coal = COAL | {"time_down_minimum": 4, "startup": [{"lag": 4, "cost": 0}]}
    first = pglib_uc({}, {}) | {"thermal_generators": {"coal": coal}}
    file, plan = pglib_uc({}, outages), by_built_in_solver(inputs(first, hour=0, limit_mw=500), 50)
    for hour in hours:
        plan = by_built_in_solver(inputs(file | {"thermal_generators": {}}, plan, 0, hour, 500), 50)
    back = hours[-1] + 8
    rest = back + 2 - 4  # It could not restart by period 7, and may do so two after its return.
    slow = COAL | {"time_down_minimum": rest, "startup": [{"lag": rest, "cost": 0}]}
    for _ in range(2):  # A second run from the same period finds the same.
        given = inputs(file | {"thermal_generators": {"coal": slow}}, plan, 0, back, 500)
        plan = by_built_in_solver(given, 50)
        assert coal_mw(plan)[:4] == [0, 0, 100, 200]


@pytest.mark.parametrize(
    ("is_left_out", "measured"),
    [(False, []), (True, [unit(16, 0, 10)]), (True, [])],
    ids=["in the file", "left out and measured", "left out"],
)
def test_a_pypsa_generator_has_rested_since_its_outage_began(is_left_out, measured):
    def write(events, coal):
        outages = {"coal": [{"from": time(6), "until": time(9), "x-actual_from": time(6)}]}
        return pypsa(events, outages) | {"generators": coal}

    slow = {"coal": PYPSA_COAL | {"min_down_time": 10}}
    given = inputs(write({}, {} if is_left_out else slow), at_full_output(pypsa), 0, 8, 500)
    plan = by_built_in_solver(given, 50)
    file = write({"units": {"coal": measured}}, slow)
    assert coal_mw(by_built_in_solver(inputs(file, plan, 0, 16, 500), 50))[:2] == [100, 200]


@pytest.mark.parametrize("runs", [[(0, 8)], [(6, 0), (3, 7), (1, 7), (5, 14), (0, 22)]])
@pytest.mark.parametrize("was_counted", [False, True])
@pytest.mark.parametrize(("until", "stops"), [(5, 4), (2, None)], ids=["too late", "restarted"])
def test_a_pypsa_generator_that_was_left_out_rests_from_its_last_stop(
    runs, was_counted, until, stops
):
    """After an hour's outage it rests for three, so it restarts only after the earlier one."""
    out = {"from": time(until - 1), "until": time(until), "x-actual_from": time(until - 1)}
    file, plan = pypsa({}, {"coal": [out]}), at_full_output(pypsa)
    if was_counted:
        plan = by_built_in_solver(inputs(file, plan, 6, 0, 500), 50)
    for first, hour in runs:
        plan = by_built_in_solver(inputs(file | {"generators": {}}, plan, first, hour, 500), 50)
    left, back = sum(runs[0]), runs[-1][1] + 8
    # Its rest was short then, so it restarted whether or not a run had counted the outage.
    stops = left if left == 8 or stops is None else stops
    slow = PYPSA_COAL | {"min_down_time": back + 2 - stops}
    for _ in range(2):  # A second run from the same period finds the same.
        given = inputs(file | {"generators": {"coal": slow}}, plan, 0, back, 500)
        plan = by_built_in_solver(given, 50)
        assert coal_mw(plan)[:4] == [0, 0, 100, 200]


@pytest.mark.parametrize("write", [pglib_uc, pypsa])
def test_a_longer_minimum_down_time_does_not_undo_a_restart(write):
    file = write({}, out(1, 2))
    plan = by_built_in_solver(inputs(file, at_full_output(write), 6, 0, 500), 50)
    assert coal_mw(plan)[6:] == [300, 400]
    if write is pypsa:
        file["generators"] = {"coal": PYPSA_COAL | {"min_down_time": 10}}
    else:
        file["thermal_generators"] = {"coal": COAL | {"time_down_minimum": 10}}
    mw = coal_mw(by_built_in_solver(inputs(file, plan, 7, 0, 500), 50))
    measured = file | {"x-events": {"units": {"coal": [unit(7, 300, 3)]}}}
    assert coal_mw(by_built_in_solver(inputs(measured, plan, 7, 0, 500), 50))[6:] == [300, 400]
    assert mw[6:] == [300, 400]


@pytest.mark.parametrize(("write", "solve"), ROUTES[:2])
@pytest.mark.parametrize(("first", "hour"), [(2, 0), (0, 3)])
@pytest.mark.parametrize("is_left_out", [False, True])
def test_a_measurement_that_only_replaced_periods_had_counted_counts_again(
    write, solve, first, hour, is_left_out
):
    """The unit stopped at 02:00 and rests for three hours."""
    later = {"units": {"coal": [unit(at, 0, at - 2) for at in (2, 4, 5, 6, 7)]}}
    file = write({"units": {"coal": [unit(2, 0, 0)]}}, {})
    plan = solve(inputs(file, at_full_output(write), 2, 0, 500), 50)
    plan = solve(inputs(file := write(later, {}), plan, 7, 0, 500), 50)
    without = {"generators" if write is pypsa else "thermal_generators": dict[str, object]()}
    plan = solve(inputs(file | without if is_left_out else file, plan, 1, 0, 500), 50)
    plan = solve(inputs(file, plan, first, hour, 500), 50)
    assert coal_mw(plan)[first : 7 - hour] == [0, 0, 0, 100, 200][first + hour - 2 :]


@pytest.mark.parametrize(
    ("said", "right_mw"), [(unit(2, 0, 0, withdrawn=True), 400), (unit(2, 100, 9), 200)]
)
def test_such_a_measurement_can_still_be_withdrawn_or_corrected(said, right_mw):
    plan = at_full_output(pglib_uc)
    stop = [unit(2, 0, 0)]
    later = [said] if said.get("withdrawn") else [*stop, said]
    for first, measured in (2, stop), (1, stop), (1, later), (2, later):
        given = inputs(pglib_uc({"units": {"coal": measured}}, {}), plan, first, 0, 500)
        plan = by_built_in_solver(given, 50)
    assert coal_mw(plan)[2] == right_mw


def test_a_minimum_time_never_runs_from_before_the_switch():
    file = pglib_uc({"units": {"coal": [unit(3.4, 0, 0.1)]}}, {})
    plan = by_built_in_solver(inputs(file, at_full_output(pglib_uc), 4, 0, 500), 50)
    assert coal_mw(plan)[4:] == [0, 0, 0, 100]


def out(begins, until, **more):
    return {
        "coal": [{"from": time(begins), "x-actual_from": time(begins), "until": time(until)} | more]
    }


@pytest.mark.parametrize("write", [pglib_uc, pypsa])
@pytest.mark.parametrize("hour", [0, 1])
@pytest.mark.parametrize(
    ("measured", "outages", "right_mw"),
    [
        ([unit(3.2, 400, 0.1), unit(3.3, 0, 1)], {}, [0, 0, 100]),
        ([unit(3.6, 400, 9)], out(3.7, 3.9), [0, 0, 0]),
        ([unit(2.5, 100, 9)], {}, [400, 400, 400]),
        ([unit(3.3, 400, 9)], out(3.1, 4, **{"x-stamped": True}), [400, 400, 400]),
        ([unit(3.3, 400, 9)], out(3.1, 4), [0, 0, 0]),
        ([unit(3, 400, 9)], out(3, 4, **{"x-stamped": True}), [0, 0, 100]),
    ],
    ids=[
        "the later wins",
        "a trip after it",
        "half past",
        "repaired by then",
        "out until then",
        "tripped just then",
    ],
)
def test_statements_count_by_their_exact_times(write, hour, measured, outages, right_mw):
    given = inputs(
        write({"units": {"coal": measured}}, outages), at_full_output(write), 4 - hour, hour, 500
    )
    assert coal_mw(by_built_in_solver(given, 50))[4 - hour :][:3] == right_mw


@pytest.mark.parametrize("write", [pglib_uc, pypsa])
def test_a_first_run_counts_what_was_measured_just_before(write):
    file = write({"stores": {"lake": [{"measured": {"at": time(3), "level_mwh": 0}}]}}, {})
    plan = by_built_in_solver(inputs(file, hour=4, limit_mw=500), 50)
    mw = (
        plan.series["storage_units/lake/p_dispatch"]
        if plan.series
        else plan.storage["lake"].output_mw
    )
    assert mw.sum() == pytest.approx(5 * PERIODS)


@pytest.mark.parametrize("hour", [0, 3])
def test_a_daily_outage_recurs_on_every_day(hour):
    """These days have four hours, so a horizon has two. It is out in the last and the first."""
    daily = {"start": None, "time_periods": PERIODS, "outages": {"coal": {"from": 3, "until": 5}}}
    brief = brief_of(0, hour, 500)
    brief.day_ms //= 2
    stated = parse_area("a", brief, json.dumps(pglib_uc({}, {}) | daily).encode())
    file = AreaInputs.over_horizon("a", stated, brief).file
    assert file.out("coal").tolist() == [(hour + t) % 4 in (3, 0) for t in range(PERIODS)]


@pytest.mark.parametrize(("first", "hour"), [(4, 0), (1, 3), (0, 4)])
@pytest.mark.parametrize(
    ("link", "begins", "right_mwh"), [("charger", 0, 0), ("charger", 1, 0), ("discharger", 2, 80)]
)
def test_a_pypsa_store_has_not_had_what_a_link_that_was_out_was_to_carry(
    first, hour, link, begins, right_mwh
):
    """It was to take 40 MWh in each of two hours, and to give 20 MWh in each of the next four."""
    file = pypsa({}, {}) | {"buses": {"x": {}, "cells": {}}, "generators": {}, "storage_units": {}}
    file["stores"] = {"battery": {"bus": "cells", "e_nom": 80}}
    file["links"] = {
        "charger": {"bus0": "x", "bus1": "cells", "p_nom": 50, "efficiency": 0.8},
        "discharger": {"bus0": "cells", "bus1": "x", "p_nom": 20},
    }
    base = by_own_model(inputs(file, hour=0, limit_mw=500), np.array([1, 1, 50, 50, 50, 50, 9, 9]))
    assert base.series["stores/battery/e"][:4] == pytest.approx([40, 80, 60, 40])
    file["recorded_outages"] = {link: out(begins, 4)["coal"]}
    plan = by_own_model(inputs(file, base, first, hour, 500), 50)
    assert plan.flows_mw["t"][first:].sum() == pytest.approx(right_mwh, abs=1e-3)


@pytest.mark.parametrize(("first", "hour"), [(4, 0), (0, 4)])
@pytest.mark.parametrize(("begins", "right_mwh"), [(0, 80), (3, 20), (6, 0)])
def test_a_cyclic_store_is_replayed_from_where_its_plan_began(first, hour, begins, right_mwh):
    """It began full, and was to give 20 MWh in each of four hours."""
    pump = {"bus": "x", "p_nom": 20, "max_hours": 4, "cyclic_state_of_charge": True}
    file = pypsa({}, {}) | {"generators": {}, "storage_units": {"pump": pump}}
    base = by_own_model(inputs(file, hour=0, limit_mw=500), np.repeat([50, 1], 4))
    file["recorded_outages"] = {"pump": out(begins, 7)["coal"]}
    given = inputs(file, base, first, hour, 500)
    level_mwh = given.own_solver()._history.latest["storage_units/pump/state_of_charge"]
    assert level_mwh == pytest.approx(right_mwh, abs=1e-3)


@pytest.mark.parametrize("runs", [[(2, 0), (3, 0)], [(0, 2), (0, 10), (0, 18), (1, 20)]])
def test_a_budget_has_not_been_used_by_a_generator_that_was_out(runs):
    """Version 1 spends 300 of its 400 t in the two hours in which the plant was really out."""
    coal = {"bus": "x", "p_nom": 400, "carrier": "coal"}
    file = pypsa({}, {}) | {"generators": {"coal": coal}, "storage_units": {}}
    file["carriers"] = {"coal": {"co2_emissions": 1}}
    file["global_constraints"] = {"co2": {"sense": "<=", "constant": 400}}
    plan = by_own_model(inputs(file, hour=0, limit_mw=150), np.array([9, 9, *[-1] * 6]))
    tripped = file | {"recorded_outages": out(0, 2)}
    for first, hour in runs[:-1]:
        plan = by_own_model(inputs(tripped, plan, first, hour, 500), -1)
    first, hour = runs[-1]
    assert sum(coal_mw(by_own_model(inputs(tripped, plan, first, hour, 500), 9))[first:]) == 400
    if not hour:  # It can still be taken back.
        assert sum(coal_mw(by_own_model(inputs(file, plan, first, hour, 500), 9))[first:]) == 100


@pytest.mark.parametrize("rolls", [False, True])
def test_a_plan_keeps_no_earlier_opening_that_was_close_to_the_plan(rolls):
    plan, measured = at_full_output(pglib_uc), []
    for now in range(1, PERIODS):
        measured.append(unit(now, 390, 9 + now))
        file = pglib_uc({"units": {"coal": measured}}, {})
        plan = by_built_in_solver(inputs(file, plan, now * (not rolls), now * rolls, 500), 50)
    assert [*plan.initial.units["coal"].openings] == [0 if rolls else PERIODS - 1]
    assert not plan.initial.past.units.by_name["coal"].has_steps


def test_a_plans_past_does_not_grow_with_the_studys_age():
    plan, measured, sizes = None, [], []
    for hour in range(5 * PERIODS):
        measured.append(unit(hour, 390, 5))
        file = pglib_uc({"units": {"coal": measured}}, {})
        plan = by_built_in_solver(inputs(file, plan, 0, hour, 500), 50)
        assert plan.initial.past
        sizes.append(len(plan.initial.past.units.by_name["coal"].legs))
    assert max(sizes) == PERIODS + 1


@pytest.mark.parametrize("seed", range(8))
def test_the_formats_agree_over_a_chain_of_versions(seed):
    routes = ROUTES if seed == 0 else ROUTES[:2]  # PyPSA's own model is slow to build.
    rng, plans = Random(seed), [None] * len(routes)
    units: list[dict[str, object]] = []
    stores: list[dict[str, object]] = []
    outages: dict[str, list[dict[str, str]]] = {"coal": [], "lake": []}
    hour = now = 0
    while now < 24:
        at = rng.randint(max(hour, now - 3), now)
        if now and rng.random() < 0.5:
            units.append(unit(at, rng.choice([0, 100, 250, 400]), rng.randint(0, 4)))
        if now and rng.random() < 0.3:
            stores.append({"measured": {"at": time(at), "level_mwh": rng.randint(3000, 6000)}})
        if now and rng.random() < 0.3:
            span = {
                "from": time(at),
                "x-actual_from": time(at),
                "until": time(at + rng.randint(1, 3)),
            }
            outages[rng.choice(["coal", "lake"])].append(span)
        if now == hour + PERIODS or rng.random() < 0.4:
            hour = rng.randint(max(hour, now - PERIODS + 1), now)
        events = {"units": {"coal": units}, "stores": {"lake": stores}}
        prices = np.array([rng.uniform(-10, 30) for _ in range(now, hour + PERIODS)])
        given = [
            inputs(write(events, outages), plan, now - hour, hour, 500)
            for (write, _), plan in zip(routes, plans, strict=True)
        ]
        plans = [solve(each, prices) for (_, solve), each in zip(routes, given, strict=True)]
        assert all(coal_mw(plan) == coal_mw(plans[0]) for plan in plans), (now, units, outages)
        for own in given[1:] if now else ():
            level_mwh = own.own_solver()._history.latest["storage_units/lake/state_of_charge"]
            spilled_mwh = level_mwh - given[0].file.storage["lake"].initial_mwh
            assert -1e-3 <= spilled_mwh <= 5 * now + 1e-3  # Only the built-in lake spills for free.
        now += rng.randint(0, min(3, hour + PERIODS - now))
