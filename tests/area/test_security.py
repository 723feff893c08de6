"""Contingencies, lines out of service, load shapes and priced overloads, worked by hand.

The unit costs 10 a MW, and feeds the town over three equal lines.
"""

from dataclasses import replace

import numpy as np
import pytest
from tieline.area.model.plan import OVERLOAD, SHED
from tieline.area.validator import validate
from tieline.client import shortages

from tests.area.handmade import plan
from tests.area.test_shortages import SOLVERS, short_area, solved

LINE = {"from": "plant", "to": "town", "reactance": 0.1, "limit_mw": 32, "emergency_limit_mw": 40}
OUTAGE = {"in_service": [1, 1, 1, 1, 0, 0]}


def town(network, **area):
    lines = {"a": LINE, "b": LINE, "c": LINE | OUTAGE, "spur": LINE | {"to": "farm"}}
    places = {"generator_bus": {"g": "plant", "w": "plant"}, "tie_bus": {}}
    grid = {"load_share": {"plant": 0, "town": 1, "farm": 0}, "lines": lines} | places
    return short_area(demand=90, network=grid | network, **area)


@SOLVERS
@pytest.mark.parametrize(
    ("contingencies", "intact_mw", "in_outage_mw"),
    [([], 0, 26), (["spur"], 0, 26), (["c"], 10, 26), ("all", 10, 50)],
)
def test_load_is_shed_until_every_loss_is_survived(solver, contingencies, intact_mw, in_outage_mw):
    made = solved(town({"contingencies": contingencies}, shedding_price=1000), solver)
    assert made.shortage_mw[SHED] == pytest.approx([intact_mw] * 4 + [in_outage_mw] * 2)


@SOLVERS
def test_an_intraday_run_reads_the_network_of_the_open_periods(solver):
    shares = {"plant": [0] * 5 + [0.5], "town": [1] * 5 + [0.5], "farm": 0}
    network = {"contingencies": "all", "load_share": shares}
    made = solved(town(network, shedding_price=1000, from_period=3, base=plan([90] * 6)), solver)
    assert made.shortage_mw[SHED] == pytest.approx([0, 0, 0, 10, 50, 10])


@SOLVERS
def test_a_line_pays_once_for_its_worst_overload(solver):
    area = town({"contingencies": "all", "overload_price": 7})
    made = solved(area, solver)
    assert made.shortage_mw[OVERLOAD] == pytest.approx([3 * 5] * 4 + [2 * 50] * 2)
    assert validate(area, made).cost == pytest.approx(6 * 900 + 7 * 260)
    told = shortages.describe(shortages.of_document(made.to_json()))
    assert told == ["LINE OVERLOAD of up to 100.00 MW in periods 0-5"]
    (fault,) = validate(area, replace(made, shortage_mw={OVERLOAD: np.full(6, 15.0)})).violations
    assert (fault.rule, fault.period) == ("line_limit", 4)


def test_the_validator_names_the_line_and_the_loss():
    found = validate(town({"contingencies": ["c"]}), plan([90] * 6)).violations
    assert [str(fault) for fault in found if fault.rule == "contingency"] == [
        f"a/lines/{line}, period 0: after the loss of c, exceeds its emergency limit by 5.0000 MW"
        for line in "ab"
    ]
