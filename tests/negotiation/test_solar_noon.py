"""Forecast updates in the middle of a solar day, which the generator's own updates avoid."""

from pathlib import Path

import pytest
from tieline.area.model.build import build_problem
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.generate import Day, Settings
from tieline.generate.days import draft_day
from tieline.generate.files import finish
from tieline.generate.updates import update_periods
from tieline.reference.audit import audit
from tieline.solvers.plain.joint import JointModel
from tieline.solvers.plain.search import Effort
from tieline.solvers.problem import InfeasibleAreaError
from tieline.solvers.program import InfeasibleError
from tieline.study import Result, Study, load_study

from bench.rehearsal import Setting, rehearse


def has_a_schedule(study: Study, start: int, base: Result) -> bool:
    inputs = {
        area: AreaInputs.from_study(study, area, start, Plan.from_json(area, study.grid.periods, p))
        for area, p in base.plan_json.items()
    }
    try:
        model = JointModel({area: build_problem(each) for area, each in inputs.items()})
        return model.commit(model.nothing_fixed(), Effort(time_limit_s=60, gap=1)).on is not None
    except (InfeasibleAreaError, InfeasibleError):
        return False


@pytest.mark.parametrize("seed", [1, 4])
def test_an_update_at_noon_is_refused_only_if_it_leaves_no_schedule(
    seed: int, tmp_path: Path, negotiator: Path
) -> None:
    settings = Settings(
        areas=3, generators=(20, 30), periods=16, seed=seed, day=Day.SOLAR, updates=4
    )
    draft = draft_day(settings)
    noon, draft.tight_periods = draft.tight_periods, []
    finish(draft).write(tmp_path)
    base = rehearse(load_study(tmp_path), Setting(negotiator, improve_for_s=0))
    updates = {name: start for name, start in update_periods(settings).items() if start in noon}
    assert updates
    for scenario, start in updates.items():
        assert (past := base.result), base.reason
        study = load_study(tmp_path, scenario)
        run = rehearse(study, Setting(negotiator, base=base, from_period=start, improve_for_s=0))
        if run.result:
            assert audit(study, run.result, start, past).violations == ()
            base = run
        else:
            assert not has_a_schedule(study, start, past), run.reason
