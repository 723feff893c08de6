"""A study whose only schedule needs a plant that is dearer than any price that pricing tries."""

from pathlib import Path

import pytest
from tieline.study import load_study

from bench.rehearsal import Setting, rehearse
from tests.adapter.example import example_study


@pytest.mark.usefixtures("named_engines")
@pytest.mark.parametrize("per_hour", [1e11, 1e13])
def test_a_study_that_needs_an_own_solvers_dearest_plant_commits(
    per_hour: float, negotiator: Path, tmp_path: Path
) -> None:
    study = load_study(example_study(tmp_path, gas={"per_hour": per_hour}, lake_mwh=100))
    setting = Setting(negotiator, floor=lambda *_: 2, floors_only=True, improve_for_s=0)
    run = rehearse(study, setting)
    assert run.result, run.reason
