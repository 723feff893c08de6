"""A new horizon must begin from a state that the plant can have reached."""

import pytest

from tests.adapter.price_taker import PERIODS, START, by_built_in_solver, by_own_model, inputs
from tests.adapter.test_lapses import network
from tests.adapter.test_openings import hourly, model
from tests.catalogue.handmade import unit_document

GAP_HOURS = 1


def unit_file(**fields):
    """One unit of 2 to 10 MW, at 20 a MWh."""
    file = {"start": START, "time_periods": 48, "demand": 0, "reserves": 0}
    return file | {"thermal_generators": {"g": unit_document(2, 10, 20) | fields}}


def unit_network(**fields):
    """The same unit, in PyPSA's terms."""
    unit = {"bus": "b", "p_nom": 10, "p_min_pu": 0.2, "marginal_cost": 20, "committable": True}
    return network(0, generators={"g": unit | fields})


def mw_around_a_gap(file, price_before):
    """The last output before it, and the first after it, when running pays."""
    plan = by_built_in_solver(inputs(file, hour=0, limit_mw=10), price_before)
    later = by_built_in_solver(inputs(file, plan, hour=PERIODS + GAP_HOURS, limit_mw=10), 50)
    return plan.flows_mw["t"][-1], later.flows_mw["t"][0]


OFF = {"unit_on_t0": 0, "power_output_t0": 0, "time_up_t0": 0, "time_down_t0": 1}
ON = {"unit_on_t0": 1, "power_output_t0": 9, "time_up_t0": 5, "time_down_t0": 0}


@pytest.mark.parametrize(
    "file",
    [
        unit_file(**OFF, time_down_minimum=4),
        unit_network(up_time_before=0, down_time_before=1, min_down_time=4),
    ],
    ids=["pglib-uc", "pypsa"],
)
def test_a_short_gap_does_not_bar_a_running_unit(file):
    assert mw_around_a_gap(file, 50) == pytest.approx((10, 10))


@pytest.mark.parametrize(
    "file",
    [
        unit_file(**ON, ramp_startup_limit=2, ramp_up_limit=1),
        unit_network(ramp_limit_start_up=0.2, ramp_limit_up=0.1),
    ],
    ids=["pglib-uc", "pypsa"],
)
def test_a_cold_unit_gives_no_more_than_it_can_reach_in_a_gap(file):
    before, after = mw_around_a_gap(file, 1)
    assert before == pytest.approx(0, abs=1e-3)
    assert after <= 2 + 1 * GAP_HOURS + 1e-3


def test_a_dated_cycle_takes_over_an_opening_that_its_capacity_limits(tmp_path):
    first = by_own_model(inputs(model(tmp_path, "= 70", "lake_8 = 70", start=START), hour=0))
    rows = [*hourly("lake_{t} - size <= 0"), "cycle: lake_8 - lake_init = 0"]
    rows += ["full: lake_init - size <= 0"]
    fields = {"start": "2090-01-01T08:00Z", "carried": {"lake_init": "lake_{t}"}}
    tomorrow = model(tmp_path, "- lake_init = 0", "size = 1000", more=rows, **fields)
    series = by_own_model(inputs(tomorrow, first, hour=PERIODS)).series
    assert series["lake_{t}"][0] + series["hydro_{t}"][0] == pytest.approx(70)
