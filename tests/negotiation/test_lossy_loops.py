"""At a negative price it pays to send power round ties with losses."""

import pytest
from tieline.study import load_study

from tests.adapter.example import patch_file
from tests.negotiation.test_awkward_studies import area, play, study, unit


def test_a_loop_that_pays_is_not_removed(negotiator, tmp_path):
    north, south = (area([500] * 2, unit(1000, -50, rise=0)) for _ in range(2))
    study(tmp_path, ["ab", "ab"], 100, a=north, b=south)
    ties = {
        "ab0": {"loss_factor": 0.1, "limit_mw": 100, "reverse_limit_mw": 10},
        "ab1": {"loss_factor": 0.1, "limit_mw": 10, "reverse_limit_mw": 100},
    }
    patch_file(tmp_path / "grid.json", {"ties": ties})
    run = play(load_study(tmp_path), negotiator)
    assert run.result, run.reason
    assert run.result.flows_mw["ab0"] == pytest.approx([100, 100], abs=1)
