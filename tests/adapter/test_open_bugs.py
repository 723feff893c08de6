"""Known faults of engines, model files and stores. Each test says what ought to hold."""

import pytest
from tieline.adapter import Charge, Request, Solver
from tieline.area.engines.own.pglib_view import PglibView
from tieline.area.engines.patience import Attempt

from tests.adapter import test_big_m
from tests.adapter.price_taker import PERIODS, inputs
from tests.catalogue.handmade import unit_document


@pytest.mark.xfail(
    strict=True, reason="known issue KW6: a quick engine is believed whatever its gap"
)
def test_an_engine_that_stops_at_once_with_a_wide_gap_has_given_up():
    assert Attempt("its first plan", timed_out=None, gap=0.8).gave_up(took_s=0.5, limit_s=10)


@pytest.mark.xfail(
    strict=True, reason="known issue KH11: a weak bound looks like a solver that gave up"
)
def test_an_engine_that_finishes_with_a_weak_bound_has_not_given_up():
    assert not Attempt("the best plan", timed_out=None, gap=0.28).gave_up(took_s=2, limit_s=640)


@pytest.mark.xfail(strict=True, reason="known issue KW7: a big M in an equation is not tightened")
def test_the_m_of_an_equation_is_tightened(tmp_path):
    rows = f" most: gas_0 + spare_0 - 1e9 on_0 = 0\n{test_big_m.BOUNDED}"
    solver = test_big_m.area(tmp_path, rows).own_solver()
    assert isinstance(solver, Solver)
    relaxed = solver.solve(Request([Charge([("t", 0, 1)], 0, [])], [], whole=False))
    assert relaxed
    assert relaxed.plan["on_{t}"] == pytest.approx(0.5)


@pytest.mark.xfail(
    strict=True, reason="known issue H312: a line's outage stops every run beside a program"
)
def test_a_program_can_be_given_a_network_with_a_line_out():
    line = {"from": "n", "to": "s", "reactance": 0.1, "limit_mw": 100}
    network = {"load_share": {"n": 0, "s": 1}, "lines": {"l1": line, "l2": line}}
    area = {
        "time_periods": PERIODS,
        "demand": 50,
        "reserves": 0,
        "thermal_generators": {"g": unit_document(0, 100, 10)},
        "network": network | {"generator_bus": {"g": "n"}, "tie_bus": {"t": "s"}},
        "recorded_outages": {"l1": {"from": 4}},
    }
    assert PglibView(inputs(area)).area().file["network"]["lines"]
