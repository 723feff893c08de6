"""A unit's `available_mw` and `cost_factor`, and a line's outages."""

import pytest
from tieline.area.model.build import build_problem
from tieline.area.validator import validate
from tieline.solvers.problem import InfeasibleAreaError
from tieline.study import InputError
from tieline.study.placing import place

from tests.area.handmade import RUNNING, inputs, plan


def test_a_unit_is_off_where_less_than_its_minimum_is_available():
    (unit,) = build_problem(inputs({"available_mw": [500, 60, 20, 19, 0, 100]})).units
    assert unit.must_be_off.tolist() == [False, False, False, True, True, False]


@pytest.mark.parametrize(
    "limit", [{"ramp_down_limit": 5}, {"time_up_minimum": 14}, {"must_run": 1}]
)
def test_availability_lifts_no_other_rule(limit):
    unit = RUNNING | {"available_mw": [100, 30, 0, 0, 0, 0]}
    build_problem(inputs(unit))
    with pytest.raises(InfeasibleAreaError, match="unit g"):
        build_problem(inputs(unit | limit))


@pytest.mark.parametrize(("available_mw", "rules"), [(60, set()), (59, {"available"})])
def test_reserve_counts_against_what_is_available(available_mw, rules):
    verdict = validate(inputs({"available_mw": available_mw}, demand=50), plan([50] * 6, 10))
    assert {violation.rule for violation in verdict.violations} == rules


def test_a_cost_factor_leaves_the_start_up_cost_alone():
    unit = {"cost_factor": [2, 0, 0, 0, 0, 1], "startup": [{"lag": 1, "cost": 7}]}
    assert validate(inputs(unit, demand=50), plan([50] * 6)).cost == 3 * 500 + 7


def test_a_line_is_out_of_service_in_its_outage_unless_that_splits_the_network():
    line = {"from": "x", "to": "y", "reactance": 1, "limit_mw": 9}
    network = {"load_share": {"x": 0, "y": 1}, "lines": {"one": line, "two": line}}
    network |= {"generator_bus": {"g": "x"}, "tie_bus": {"ba": "y"}}

    def placed(**outages):
        given = inputs(network=network, recorded_outages=outages)
        return place("a", given.file, given.brief).network

    in_turn = placed(one={"from": 1, "until": 3}, two={"from": 5})
    assert in_turn.in_service().tolist() == [[1, 0, 0, 1, 1, 1], [1, 1, 1, 1, 1, 0]]
    with pytest.raises(InputError, match=r"outages: split the network.* in period 5"):
        placed(one={"from": 1}, two={"from": 5})
