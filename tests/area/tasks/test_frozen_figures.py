"""The prices and overloads of a new plan at frozen flows are those of the new files."""

import pytest

from tests.adapter.example import ENGINES
from tests.area.tasks.test_frozen import (
    FILE,
    HARBOUR,
    PERIODS,
    PYPSA,
    SOLVERS,
    brief,
    confirmed,
    frozen,
    plan_of,
    tail,
)
from tests.catalogue.handmade import unit_document

EXPORTS_MW = [20] * PERIODS
UNITS = {"cheap": unit_document(0, 100, 20), "dear": unit_document(0, 300, 90)}


def prices(reply):
    return plan_of(reply)["x-end_prices"]["ab"]


@SOLVERS
def test_a_new_plan_states_its_marginal_costs_and_its_tail_keeps_them(solver):
    """The units' costs are for a period of 8 hours."""
    file = FILE | {"thermal_generators": UNITS}
    base = confirmed(file, solver)
    file["recorded_outages"] = {"cheap": {"from": 4}}
    again = frozen(file, base, brief(EXPORTS_MW, first=2), solver)
    assert prices(again)[:2] == [None, None]
    assert prices(again)[2:] == pytest.approx([2.5, 2.5, 11.25, 11.25], rel=1e-3)
    assert prices(tail(file, again.plan_json, solver)) == [*prices(again)[3:], None, None, None]


def test_a_plan_that_stays_has_the_prices_of_its_new_costs():
    file = PYPSA | {"start": FILE["start"]}
    base = confirmed(file, "pypsa")
    file["generators"] = {"gas": {"bus": "bus", "p_nom": 300, "marginal_cost": 35}}
    assert prices(frozen(file, base, brief(EXPORTS_MW), "pypsa")) == pytest.approx([35] * PERIODS)


def test_an_operators_own_solver_prices_a_new_plan(monkeypatch):
    monkeypatch.syspath_prepend(ENGINES)
    file, solver = HARBOUR | {"start": FILE["start"]}, HARBOUR["solver"]
    assert None not in prices(frozen(file, confirmed(file, solver), brief(EXPORTS_MW), solver))


def test_a_held_area_reports_no_overload_that_a_new_rating_has_removed():
    """On new files, an area can be held only at such a plan."""

    def rated(limit_mw):
        network = {
            "load_share": {"n": 0, "s": 1},
            "lines": {"l": {"from": "n", "to": "s", "reactance": 0.1, "limit_mw": limit_mw}},
            "generator_bus": dict.fromkeys(UNITS, "n"),
            "tie_bus": {"ab": "n"},
            "overload_price": 50,
        }
        return FILE | {"thermal_generators": UNITS, "network": network}

    base = confirmed(rated(140))
    for limit_mw, overload_mw in (140, 10), (146, 4), (500, 0):
        plan = plan_of(frozen(rated(limit_mw), base, brief(EXPORTS_MW)))
        assert sum(plan.get("overload_mw", ())) == pytest.approx(overload_mw, abs=0.01)
