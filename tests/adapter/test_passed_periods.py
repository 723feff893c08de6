"""A PyPSA network in hours that passed with no schedule."""

import pytest

from tests.adapter.price_taker import HOUR_MS, START, by_built_in_solver, by_own_model, inputs

pytest.importorskip("pypsa", reason="`make test` installs it")
pytestmark = pytest.mark.xdist_group("pypsa")

UNIT = {"storage_units": {"s": {"bus": "b", "p_nom": 10, "max_hours": 4}}}
STORE = {"stores": {"s": {"bus": "b", "e_nom": 40}}}
OPEN = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="known issue W332: a Store can charge in passed hours",
)


@pytest.mark.parametrize("solve", [by_built_in_solver, by_own_model])
@pytest.mark.parametrize("empty", [UNIT, pytest.param(STORE, marks=OPEN)])
def test_nothing_is_stored_in_hours_that_have_passed(empty, solve):
    network = {"solver": "pypsa", "start": START, "buses": {"b": {}}, "tie_bus": {"t": "b"}}
    network["generators"] = {"g": {"bus": "b", "p_nom": 10, "marginal_cost": 999}}
    given = inputs(network | empty, hour=0, limit_mw=10)
    given.brief.unplanned_until_unix_ms = given.brief.start_unix_ms + 3 * HOUR_MS
    plan = solve(given, [1, 1, 1, 50, 50, 50, 50, 50])
    assert plan.flows_mw["t"][3:].sum() == pytest.approx(0, abs=1e-3)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="known issue H348: it may not charge at all"
)
def test_a_storage_unit_can_serve_a_peak_in_hours_that_have_passed():
    network = {"solver": "pypsa", "start": START, "buses": {"b": {}}, "tie_bus": {"t": "b"}}
    network["generators"] = {"g": {"bus": "b", "p_nom": 10, "marginal_cost": 999}}
    given = inputs(network | UNIT, hour=0, limit_mw=10)
    given.brief.unplanned_until_unix_ms = given.brief.start_unix_ms + 3 * HOUR_MS
    assert by_built_in_solver(given, [1, 1, 90, 50, 50, 50, 50, 50]).flows_mw["t"][2] > 1
