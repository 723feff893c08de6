"""A horizon of one day leaves midnight for a day's last slots. A file without a start does not."""

from dataclasses import replace
from datetime import UTC, datetime
from pathlib import Path

import pytest
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan, UnitPlan
from tieline.common.solver_interface import Area
from tieline.reference.audit import audit
from tieline.study import Result, Study, load_study, own_file
from tieline.study.errors import FieldError

from tests.catalogue.handmade import unit_document
from tests.cluster.rig import write_json

EVENING = datetime(2030, 1, 1, 18, tzinfo=UTC)
DEMAND_MW = [10, 20, 30, 40]


@pytest.fixture
def study(tmp_path: Path) -> Study:
    units = {"gas": unit_document(0, 100, 20), "oil": unit_document(0, 100, 90)}
    file = {"time_periods": 4, "demand": DEMAND_MW, "reserves": 0, "thermal_generators": units}
    write_json(tmp_path / "areas/a.json", file | {"outages": {"oil": {"from": 1, "until": 2}}})
    grid = {"periods": 4, "period_minutes": 360, "areas": ["a"], "ties": {}}
    write_json(tmp_path / "grid.json", grid)
    return load_study(tmp_path)


def in_the_evening(study: Study, *, aligned: bool) -> AreaInputs:
    placed = replace(study, grid=study.grid.at(EVENING))
    return AreaInputs.from_study(placed, "a", aligned_to_day=aligned)


def test_the_profile_and_its_outages_begin_at_midnight(study: Study) -> None:
    file = in_the_evening(study, aligned=True).file
    assert file.demand.tolist() == [40, 10, 20, 30]
    assert file.out("oil").tolist() == [False, False, True, False]
    assert in_the_evening(study, aligned=False).file.demand.tolist() == DEMAND_MW


@pytest.mark.parametrize("aligned", [True, False])
def test_the_plan_says_how_to_check_it(study: Study, aligned: bool) -> None:
    inputs = in_the_evening(study, aligned=aligned)
    mw = inputs.file.demand
    units = {"gas": UnitPlan(mw > 0, mw, 0 * mw), "oil": UnitPlan.off(4)}
    text = Plan("a", {}, units, {}, start=EVENING, initial=inputs.initial).to_json()
    assert (b"aligned_to_day" in text) == aligned
    assert b'"aligned_to_day' not in text  # A worker of an earlier release would reject the plan.
    assert audit(study, Result(1, {}, {"a": text}, start=EVENING)).valid


def test_an_own_solver_reads_its_file_from_midnight(
    study: Study, monkeypatch: pytest.MonkeyPatch
) -> None:
    told: list[Area] = []

    class Listener:
        typical_price = time_limit_s = 1

        def __init__(self, area: Area) -> None:
            told.append(area)

    monkeypatch.setattr(own_file, "find_solver", lambda _: Listener)
    file, brief = own_file.OwnFile({"solver": "any"}), in_the_evening(study, aligned=True).brief
    with pytest.raises(FieldError, match="leads to no period"):
        file.open(brief, {})
    for kept in (1, 2):
        brief.from_period = kept
        file.open(brief, {})
    assert [(area.from_period, area.periods) for area in told] == [(0, 3), (1, 2)]
