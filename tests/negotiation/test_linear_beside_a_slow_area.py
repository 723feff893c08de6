"""Studies without decisions, in which one area is slow."""

import pytest
from tieline.reference.audit import audit
from tieline.study import load_study

from bench.rehearsal import Setting, rehearse
from tests.differential.costs import linear_trial
from tests.differential.lumpy import LumpyDraw
from tests.differential.trial import central_cost


@pytest.mark.parametrize(
    ("seed", "scarce"),
    [(25, True), (92045, False)],
    ids=["stiff weights let it only creep", "its plan is just past a neighbour's step"],
)
def test_the_first_attempt_reaches_the_optimum(seed, scarce, tmp_path, negotiator):
    LumpyDraw(seed, scarce=scarce, linear=True).write(tmp_path / "study")
    study = load_study(tmp_path / "study")
    setting = Setting(
        negotiator,
        floor=lambda area, _: 40 if area == "a" else 0.25,
        floors_only=True,
        without=("further-attempts",),
    )
    run = rehearse(study, setting)
    assert run.result, run.reason
    assert audit(study, run.result).cost == pytest.approx(central_cost(study), rel=1e-3)


@pytest.mark.parametrize(
    "seed",
    [170121, 170134, 830433, 830626],
    ids=[
        "the version's bound was at loose prices",
        "a stopping test replaces the bounds beside the search",
        "the version needed no search",
        "the search begins at prices that swell the value traded",
    ],
)
def test_an_update_is_no_dearer_than_a_first_run(seed, tmp_path, negotiator):
    assert list(dict(linear_trial(seed, tmp_path, negotiator))) == ["published"]
