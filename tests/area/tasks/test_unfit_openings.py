"""A plan notes the periods from which a measurement ahead of it makes it impossible."""

import json

import pytest

from tests.area.tasks.test_frozen import FILE, PYPSA, STORE, brief, confirmed, frozen, plan_of, tail
from tests.catalogue.handmade import unit_document

AT = {1: "2030-01-01T08:00Z", 3: "2030-01-02T00:00Z", 4: "2030-01-02T08:00Z"}


def reading(period, mw):
    return {"at": AT[period], "on": 1, "mw": mw, "since": "2029-12-01T00:00Z"}


def with_slow_unit(measured):
    """It is the cheapest, so every plan has it at 30 MW."""
    unit = unit_document(0, 30, 1, ramp_up_limit=10, unit_on_t0=1, power_output_t0=30)
    unit |= {"time_up_t0": 9, "time_down_t0": 0, "measured": measured}
    return FILE | {"thermal_generators": {"slow": unit, "spare": unit_document(0, 200, 90)}}


def unfit(plan_json):
    return json.loads(plan_json).get("x-unfit_openings", [])


@pytest.mark.parametrize(("mw", "expected"), [(0, [1, 2]), (15, [1]), (25, []), (30, [])])
def test_a_unit_is_unfit_until_it_can_rejoin_its_plan(mw, expected):
    assert unfit(confirmed(with_slow_unit(reading(1, mw)))) == expected


@pytest.mark.parametrize(("level_mwh", "expected"), [(40, [3, 4, 5]), (50, [])])
def test_a_store_that_is_off_its_plan_never_rejoins_it(level_mwh, expected):
    store = STORE | {"charge_mw": 0, "minimum_mwh": 0, "final_mwh": 50, "discharge_mw": 0}
    measured = {"measured": {"at": AT[3], "level_mwh": level_mwh}}
    assert unfit(confirmed(FILE | {"storage": {"s": store | measured}})) == expected


def test_a_tail_and_a_new_plan_have_their_own_lists():
    file = with_slow_unit(reading(4, 15))
    base = confirmed(file)
    assert unfit(base) == [4]
    assert plan_of(tail(file, base))["x-unfit_openings"] == [1]
    assert unfit(frozen(with_slow_unit(reading(1, 0)), base, brief([20] * 6)).plan_json) == [1, 2]
    assert "x-unfit_openings" not in plan_of(frozen(with_slow_unit(None), base, brief([20] * 6)))


@pytest.mark.parametrize(("mw", "expected"), [(0, [1, 2]), (30, [])])
def test_a_pypsa_unit_too(mw, expected):
    gas = {"bus": "bus", "p_nom": 300, "marginal_cost": 10}
    slow = {"bus": "bus", "p_nom": 30, "marginal_cost": 1, "ramp_limit_up": 1 / 3, "p_init": 30}
    file = PYPSA | {
        "start": FILE["start"],
        "generators": {"gas": gas, "slow": slow | {"measured": reading(1, mw)}},
    }
    assert unfit(confirmed(file)) == expected
