"""Known faults of engines, model files and stores. Each test says what ought to hold."""

import pytest
from tieline.area.engines.patience import Attempt


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="known issue KW6: a quick engine is believed whatever its gap",
)
def test_an_engine_that_stops_at_once_with_a_wide_gap_has_given_up():
    assert Attempt("its first plan", timed_out=None, gap=0.8).gave_up(took_s=0.5, limit_s=10)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="known issue KH11: a weak bound looks like a solver that gave up",
)
def test_an_engine_that_finishes_with_a_weak_bound_has_not_given_up():
    assert not Attempt("the best plan", timed_out=None, gap=0.28).gave_up(took_s=2, limit_s=640)
