"""Every number of a file is planned for its own hour, or the run is refused."""

from dataclasses import replace
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan, UnitPlan
from tieline.common.solver_interface import Area
from tieline.reference.audit import audit
from tieline.study import InputError, Result, Study, load_study, own_file
from tieline.study.documents import write_json
from tieline.study.errors import FieldError
from tieline.study.times import DAY_MS, unix_ms
from tieline.v1.border_pb2 import Brief

from tests.catalogue.handmade import unit_document

MIDNIGHT = datetime(2030, 1, 1, tzinfo=UTC)
DEMAND_MW = [10, 20, 30, 40]


def hour(hours: int) -> datetime:
    return MIDNIGHT + timedelta(hours=hours)


def study_of(folder: Path, period_hours: int = 6, **changes: Any) -> Study:
    units = {"gas": unit_document(0, 100, 20), "oil": unit_document(0, 100, 90)}
    file = {"time_periods": 4, "demand": DEMAND_MW, "reserves": 0, "thermal_generators": units}
    write_json(folder / "areas/a.json", file | changes)
    grid = {"periods": 4, "period_minutes": 60 * period_hours, "areas": ["a"], "ties": {}}
    write_json(folder / "grid.json", grid)
    return load_study(folder)


def at(
    study: Study, begins: int, kept: int = 0, base: Plan | None = None, day_ms: int = DAY_MS
) -> AreaInputs:
    base = base or (Plan("a", {}, {}, {}, start=hour(begins)) if kept else None)
    placed = replace(study, grid=study.grid.at(hour(begins)))
    return AreaInputs.from_study(placed, "a", kept, base, day_ms=day_ms)


def plan_of(inputs: AreaInputs, start: datetime, unit: str = "gas") -> Plan:
    mw = inputs.file.demand
    units = dict.fromkeys(("gas", "oil"), UnitPlan.off(4)) | {unit: UnitPlan(mw > 0, mw, 0 * mw)}
    return Plan("a", {}, units, {}, start=start, initial=inputs.initial)


CASES = pytest.mark.parametrize(
    ("period_hours", "begins", "kept", "demand_mw"),
    [
        (6, 24, 0, DEMAND_MW),
        (6, 18, 0, [40, 10, 20, 30]),
        (6, 36, 1, [40, 10, 20]),
        (12, 24, 0, DEMAND_MW),
        (12, 36, 0, [20, 30, 40, 10]),
        (1, 48, 0, DEMAND_MW),
        (1, 22, 2, [10, 20]),
        (1, 22, 1, None),
        (1, 1, 0, None),
        (1, 4, 0, None),
    ],
)


@CASES
def test_a_file_without_a_start_begins_at_midnight(
    tmp_path: Path, period_hours: int, begins: int, kept: int, demand_mw: list[int] | None
) -> None:
    study = study_of(tmp_path, period_hours)
    if demand_mw:
        assert at(study, begins, kept).file.demand[kept:].tolist() == demand_mw
    else:
        with pytest.raises(InputError, match=r"areas/a.json: demand: has no number for 2030"):
            at(study, begins, kept)


def test_only_a_series_that_varies_needs_its_hours(tmp_path: Path) -> None:
    assert at(study_of(tmp_path, 1, demand=[5] * 4), 9).file.demand.tolist() == [5] * 4
    wind = {"w": {"power_output_minimum": 0, "power_output_maximum": DEMAND_MW}}
    with pytest.raises(InputError, match=r"renewable_generators.w.power_output_maximum"):
        at(study_of(tmp_path, 1, demand=5, renewable_generators=wind), 9)


@pytest.mark.parametrize(
    ("since", "out"), [(0, [0, 1, 0, 0]), (1, [0, 0, 1, 0]), (3, [1, 0, 0, 0])]
)
def test_its_outages_keep_their_hours(tmp_path: Path, since: int, out: list[int]) -> None:
    study = study_of(tmp_path, outages={"oil": {"from": since, "until": since + 1}})
    assert at(study, 18).file.out("oil").tolist() == out


@pytest.mark.parametrize("running", ["oil", "gas"])
def test_a_roll_does_not_bring_an_outage_forward(tmp_path: Path, running: str) -> None:
    study = study_of(tmp_path, outages={"oil": {"from": 3}})
    base = plan_of(at(study, 0), hour(0), running)
    assert at(study, 6, base=base).file.out("oil").tolist() == [0, 0, 1, 1]


@pytest.mark.parametrize(("day_ms", "first_mw"), [(DAY_MS, 40), (0, 10)])
def test_a_plan_says_how_to_check_it(tmp_path: Path, day_ms: int, first_mw: float) -> None:
    """A stored version may be from a run that laid the file from the start of its horizon."""
    study = study_of(tmp_path)
    inputs = at(study, 18, day_ms=day_ms)
    text = plan_of(inputs, hour(18)).to_json()
    assert inputs.file.demand[0] == first_mw
    assert (b'"x-aligned_to_day":true' in text) == bool(day_ms)
    assert audit(study, Result(1, {}, {"a": text}, start=hour(18))).valid


def test_a_stored_brief_that_was_aligned_keeps_its_meaning(tmp_path: Path) -> None:
    study = study_of(tmp_path)
    brief = at(study, 18, day_ms=0).brief
    brief.aligned_to_day = True
    assert AreaInputs.over_horizon("a", study.areas["a"], brief).file.demand[0] == 40


class Listener:
    typical_price = time_limit_s = 1

    def __init__(self, area: Area) -> None:
        self.first, self.demand_mw = area.from_period, area.series(DEMAND_MW).tolist()


def brief_of(period_hours: int, begins: int, kept: int) -> Brief:
    return Brief(
        periods=4,
        period_ms=period_hours * 3_600_000,
        start_unix_ms=unix_ms(hour(begins)),
        from_period=kept,
        day_ms=DAY_MS,
    )


@CASES
@pytest.mark.parametrize("solver", ["any:Class", "model-file", "program"])
def test_so_does_an_own_solvers(
    monkeypatch: pytest.MonkeyPatch,
    solver: str,
    period_hours: int,
    begins: int,
    kept: int,
    demand_mw: list[int] | None,
) -> None:
    monkeypatch.setattr(own_file, "find_solver", lambda _: Listener)
    file, brief = own_file.OwnFile({"solver": solver}), brief_of(period_hours, begins, kept)
    if demand_mw and (solver == "any:Class" or demand_mw == sorted(demand_mw)):
        engine: Any = file.open(brief, {})
        assert (engine.first, engine.demand_mw) == (DEMAND_MW.index(demand_mw[0]), demand_mw)
    else:
        with pytest.raises(FieldError, match="midnight UTC"):
            file.open(brief, {})


def test_an_engine_that_cuts_its_own_lists_is_not_sent_past_their_end(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    class Cutter:
        typical_price = time_limit_s = 1

        def __init__(self, area: Area) -> None:
            self.demand_mw = np.atleast_1d(area.file["mw"])[area.from_period :][: area.periods]

    monkeypatch.setattr(own_file, "find_solver", lambda _: Cutter)
    file = own_file.OwnFile({"solver": "any:Class", "mw": DEMAND_MW})
    with pytest.raises(FieldError, match="end before the run does"):
        file.open(brief_of(6, 18, 0), {})
    engine: Any = file.open(brief_of(6, 18, 1), {})
    assert engine.demand_mw.tolist() == [10, 20, 30]
    own_file.OwnFile({"solver": "any:Class", "mw": 5}).open(brief_of(6, 18, 0), {})


def grid_of(folder: Path, limit_mw: object, **frame: object) -> Study:
    study_of(folder)
    (folder / "areas/b.json").write_bytes((folder / "areas/a.json").read_bytes())
    ties = {"t": {"from": "a", "to": "b", "limit_mw": limit_mw, "ramp_mw": 9}}
    grid = {"periods": 4, "period_minutes": 360, "areas": ["a", "b"], "ties": ties}
    write_json(folder / "grid.json", grid | frame)
    return load_study(folder)


def test_a_dated_grids_lists_may_be_longer_than_its_horizon_and_then_end(tmp_path: Path) -> None:
    grid = grid_of(tmp_path, [1, 2, 3, 4, 5, 6], start="2030-01-01T00:00Z").grid
    assert grid.ties_of("a")[0].limit_mw == [1, 2, 3, 4]
    assert grid.message().ties[0].limit_mw == [1, 2, 3, 4, 5, 6]
    assert [(s.tie, s.field) for s in grid.message().listed_series] == [("t", "limit_mw")]
    assert grid.at(hour(12)).ties_of("a")[0].reverse_limit_mw == [3, 4, 5, 6]
    with pytest.raises(InputError, match=r"ties.t.limit_mw: has no number for 2030-01-02T12:00"):
        grid.at(hour(18))
    with pytest.raises(InputError, match="each of 4 periods, not 6"):
        grid_of(tmp_path, [1, 2, 3, 4, 5, 6])


def test_a_single_number_always_holds_and_a_list_without_a_date_recurs(tmp_path: Path) -> None:
    dated = grid_of(tmp_path, 7, start="2030-01-01T00:00Z").grid
    assert dated.at(hour(600)).ties_of("a")[0].limit_mw == [7] * 4
    assert grid_of(tmp_path, [1, 2, 3, 4]).grid.at(hour(12)).ties_of("a")[0].limit_mw == [
        3,
        4,
        1,
        2,
    ]


def test_a_patch_may_be_shorter_than_a_dated_grids_lists(tmp_path: Path) -> None:
    study_of(tmp_path)
    (tmp_path / "areas/b.json").write_bytes((tmp_path / "areas/a.json").read_bytes())
    ties = {name: {"from": "a", "to": "b", "limit_mw": [9] * 6} for name in "tu"}
    grid = {"periods": 4, "start": "2030-01-01T00:00Z", "areas": ["a", "b"], "ties": ties}
    write_json(tmp_path / "grid.json", grid)
    write_json(tmp_path / "scenarios/s/grid.json", {"ties": {"t": {"limit_mw": [0] * 4}}})
    read = load_study(tmp_path, "s").grid.ties
    assert [read[name].limit_mw.tolist() for name in "tu"] == [[0] * 4, [9] * 4]
