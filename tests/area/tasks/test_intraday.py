"""Building, solving, assembling and validating together, across the intraday line."""

from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from tieline.area.model.assemble import assemble_plan
from tieline.area.model.build import build_problem
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.validator import validate
from tieline.generate import Settings, generate
from tieline.solvers.plain.joint import JointModel
from tieline.solvers.plain.search import Effort
from tieline.study import load_study

from tests.area.handmade import PERIODS, RUNNING, inputs, plan
from tests.catalogue.handmade import unit_document


def solve(*areas: AreaInputs) -> tuple[list[Plan], float]:
    """The optimal plans, which the validator must accept at the solver's own cost."""
    problems = {area.name: build_problem(area) for area in areas}
    model = JointModel(problems)
    found = model.commit(model.nothing_fixed(), Effort(time_limit_s=600, gap=0))
    assert found.on is not None
    best = model.solve(found.on.astype(np.int8))
    plans = [assemble_plan(area, problems[area.name], best.areas[area.name]) for area in areas]
    verdicts = [validate(area, made) for area, made in zip(areas, plans, strict=True)]
    assert [verdict.violations for verdict in verdicts] == [()] * len(areas)
    assert sum(verdict.cost or 0 for verdict in verdicts) == pytest.approx(best.cost)
    return plans, best.cost


@pytest.mark.parametrize("seed", range(4))
def test_the_rest_of_an_optimal_plan_is_optimal(tmp_path: Path, seed: int) -> None:
    """Cheaper would mean that the line drops a constraint, and dearer that it adds one."""
    generate(tmp_path, Settings(2, (4, 6), periods=12, period_minutes=120, seed=seed))
    study = load_study(tmp_path)
    plans, _ = solve(*(AreaInputs.from_study(study, area) for area in study.areas))
    bases = [Plan.from_json(made.area, 12, made.to_json()) for made in plans]
    for start in (1, 4, 7, 11):
        areas = [AreaInputs.from_study(study, base.area, start, base) for base in bases]
        rest = [validate(area, made).cost or 0 for area, made in zip(areas, plans, strict=True)]
        assert solve(*areas)[1] == pytest.approx(sum(rest))


STIFF = RUNNING | {
    "must_run": 1,
    "time_up_minimum": 99,
    "ramp_up_limit": 5,
    "ramp_down_limit": 5,
    "ramp_shutdown_limit": 20,
}


@pytest.mark.parametrize(
    ("changes", "output_mw"),
    [
        (None, [0, 0, 0]),
        ({"power_output_maximum": 0}, [0, 0, 0]),
        ({"power_output_maximum": 0, "power_output_minimum": 0}, [0, 0, 0]),
        ({"power_output_maximum": 48}, [45, 40, 35]),
        ({"power_output_maximum": 30}, [30, 25, 20]),
        ({"power_output_minimum": 70}, [70, 70, 70]),
    ],
)
def test_a_running_unit_that_is_lost_or_derated(changes: Any, output_mw: list[float]) -> None:
    """The dear unit falls as fast as it may, and a new one, which was off, takes over."""
    units = {"new": unit_document(1, 100, 1)}
    if changes is not None:
        units["g"] = unit_document(20, 100, 10, **STIFF | changes)
    base = plan([50] * PERIODS)
    area = inputs(from_period=3, base=base, thermal_generators=units, demand=80)
    del area.brief.ties[:]
    (made,), _ = solve(area)
    assert made.thermal["g"].output_mw.tolist() == [50, 50, 50, *output_mw]
    assert made.thermal["new"].on.tolist() == [0, 0, 0, 1, 1, 1]
    assert made.flows_mw == {}


def test_a_unit_that_becomes_must_run_rests_first() -> None:
    base = plan([50, 50, 0, 0, 0, 0])
    unit = {"must_run": 1, "time_down_minimum": 2}
    area = inputs(unit, from_period=3, base=base, demand=[0, 0, 0, 0, 30, 30])
    del area.brief.ties[:]
    (made,), _ = solve(area)
    assert made.thermal["g"].on.tolist() == [1, 1, 0, 0, 1, 1]


def test_what_is_gone_stays_in_the_plan_only_if_it_has_a_past() -> None:
    past = [1 / 3, 0, 0, 7, 7, 7]
    farms = {"used": np.array(past), "unused": np.array([0, 0, 0, 7, 7, 7.0])}
    base = replace(plan([0, 0, 0, 50, 50, 50], flow_mw=past), renewable_mw=farms)
    units = {"new": unit_document(1, 100, 1)}
    area = inputs(from_period=3, base=base, thermal_generators=units, demand=80)
    del area.brief.ties[:]
    (made,), _ = solve(area)
    assert (list(made.thermal), list(made.renewable_mw)) == (["new"], ["used"])
    assert made.flows_mw["ba"].tolist() == [1 / 3, 0, 0, 0, 0, 0]
