"""Small studies of the kinds whose gap bounds are known to be wide. Each has all its time."""

import pytest
from tieline.reference.audit import audit
from tieline.study import load_study

from tests.adapter.example import patch_file
from tests.cluster.rig import tieline
from tests.known_issues import known_issue
from tests.negotiation.test_awkward_studies import area, play, study, unit


def demand_gap(folder, negotiator, share):
    run = play(loaded := load_study(folder), negotiator, improve_for_s=None)
    assert run.result, run.reason
    checked = audit(loaded, run.result)
    assert checked.violations == ()
    assert checked.cost is not None
    assert run.gap_bound is not None
    if run.gap_bound > share * abs(checked.cost):
        pytest.fail(f"the gap bound is {run.gap_bound:.0f}, at a cost of {checked.cost:.0f}")


def test_an_idle_lossy_tie_is_proved_best_at_a_negative_price(tmp_path, negotiator):
    """One more MW earns an area 22 and one less costs it 33, which 3% of losses cannot make up."""
    north, south = (area([500] * 2, unit(1000, -50, rise=-0.45)) for _ in range(2))
    study(tmp_path, ["ab"], 300, a=north, b=south)
    patch_file(tmp_path / "grid.json", {"ties": {"ab0": {"loss_factor": 0.03}}})
    demand_gap(tmp_path, negotiator, 0.001)


@known_issue("known issue KW5: Some public grids have wide gaps, up to 28%.")
def test_a_small_public_grid_is_proved_within_half_a_percent(tmp_path, negotiator):
    options = "--reactances", "--areas", 3, "--periods", 2, "--json"
    tieline("import-matpower", "case179_goc", folder := tmp_path / "study", *options).json()
    demand_gap(folder, negotiator, 0.005)
