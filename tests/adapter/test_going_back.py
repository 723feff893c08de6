"""A run that goes back behind several measurements, each of which an earlier run has counted."""

import pytest

from tests.adapter.price_taker import by_built_in_solver, inputs
from tests.adapter.test_measured_units import at_full_output, coal_mw, pglib_uc, pypsa, time, unit


def after_each(write, events, base, hour, runs):
    for first, kept in runs:
        base = by_built_in_solver(inputs(write(events(kept), {}), base, first, hour, 500), 50)
    return base


def of_coal(measured):
    return {"units": {"coal": measured}}


@pytest.mark.parametrize("write", [pglib_uc, pypsa])
def test_a_unit_rests_from_a_stop_before_later_ones(write):
    """It stopped as period 1 began, must rest for three periods, and ramps by 100 MW."""
    measured = [unit(1, 0, 0), *(unit(at, 250, 0) for at in range(3, 8))]
    runs = [(first, measured[: n + 1]) for n, first in enumerate([1, *range(3, 8)])]
    plan = after_each(write, of_coal, at_full_output(write), 0, runs)
    for first in 2, 2, 1:
        plan = after_each(write, of_coal, plan, 0, [(first, measured)])
        assert coal_mw(plan) == [400, 0, 0, 0, 100, 200, 300, 400]


@pytest.mark.parametrize("write", [pglib_uc, pypsa])
def test_a_stop_before_the_horizon_stays_counted(write):
    """It stopped as hour 7 began, which is period -1."""
    measured = [unit(7, 0, 0), *(unit(at, 250, 0) for at in range(10, 14))]
    runs = [(0, measured[:1]), (2, measured[:2]), (0, measured)]
    plan = after_each(write, of_coal, at_full_output(write), 8, runs)
    assert coal_mw(plan)[:4] == [0, 0, 100, 200]


@pytest.mark.parametrize("write", [pglib_uc, pypsa])
def test_a_unit_that_ran_unplanned_until_an_outage_rests_from_then(write):
    """Its plans had it off. It was running as hour 7 began, and was out in that hour."""
    measured = [unit(7, 100, 2), *(unit(at, 100, 0) for at in range(10, 14))]
    outages = {"coal": [{"from": time(7), "until": time(8), "x-actual_from": time(7)}]}
    plan = by_built_in_solver(inputs(write({}, {}), hour=0, limit_mw=500), 1)
    for first, known, price in (0, 1, 1), (2, 2, 1), (1, 5, 50):
        file = write(of_coal(measured[:known]), outages)
        plan = by_built_in_solver(inputs(file, plan, first, 8, 500), price)
    assert coal_mw(plan)[:4] == [0, 0, 100, 200]


@pytest.mark.parametrize("write", [pglib_uc, pypsa])
def test_a_withdrawn_measurement_does_not_come_back(write):
    later = [unit(at, 250, 0) for at in range(3, 7)]
    withdrawn = [unit(1, 0, 0, withdrawn=True), later[0]]
    runs = [
        (1, [unit(1, 0, 0)]),
        (3, [unit(1, 0, 0), later[0]]),
        (3, withdrawn),
        (1, [withdrawn[0], *later]),
    ]
    assert coal_mw(after_each(write, of_coal, at_full_output(write), 0, runs)) == [400] * 8


def test_a_store_keeps_a_level_from_before_later_ones():
    def of_lake(measured):
        return {"stores": {"lake": measured}}

    levels = [{"measured": {"at": time(at), "level_mwh": 1000 * at}} for at in range(1, 7)]
    runs = [*((n, levels[:n]) for n in range(1, 7)), (1, levels)]
    plan = after_each(pglib_uc, of_lake, at_full_output(pglib_uc), 0, runs)
    assert plan.initial.accounts["lake"].openings_mwh == {1: 1000}
