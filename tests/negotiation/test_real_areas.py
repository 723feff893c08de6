import pytest

from bench.rehearsal import Setting
from tests.negotiation.real_areas import check_against_central


@pytest.mark.parametrize(
    ("seed", "solver"), [(0, "default"), (3, "default"), (39, "plain"), (50, "bids-only")]
)
def test_plans_prices_and_bounds_hold_against_a_central_solve(tmp_path, negotiator, seed, solver):
    check_against_central(tmp_path, seed, Setting(negotiator, solver, improve_for_s=0))
