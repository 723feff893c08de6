"""The catalogue's studies are what their names say."""

from pathlib import Path

import pytest
from tieline.generate import GeneratedStudy, Settings
from tieline.reference.audit import audit
from tieline.reference.central import Outcome, relax_central, solve_central
from tieline.study import Study, load_study

from tests.catalogue import FEASIBLE, INFEASIBLE_IN_RELAXATION, INFEASIBLE_WITH_INTEGERS, TINY

SMALL = Settings(areas=4, generators=(6, 12), periods=12, seed=5)


def loaded(folder: Path, study: GeneratedStudy) -> Study:
    study.write(folder)
    return load_study(folder)


@pytest.mark.parametrize("name", FEASIBLE)
@pytest.mark.parametrize("settings", [SMALL, Settings(2, (20, 30), periods=5)], ids=["4", "2"])
def test_feasible(tmp_path: Path, name: str, settings: Settings) -> None:
    study = FEASIBLE[name](settings)
    assert audit(loaded(tmp_path, study), study.witness()).violations == ()


@pytest.mark.parametrize("name", [*INFEASIBLE_IN_RELAXATION, *INFEASIBLE_WITH_INTEGERS])
def test_infeasible(tmp_path: Path, name: str) -> None:
    study = (INFEASIBLE_IN_RELAXATION | INFEASIBLE_WITH_INTEGERS)[name](SMALL)
    relaxed = name in INFEASIBLE_IN_RELAXATION
    expected = Outcome.INFEASIBLE_RELAXATION if relaxed else Outcome.INFEASIBLE_INTEGERS
    assert solve_central(loaded(tmp_path, study)).outcome == expected


@pytest.mark.parametrize("name", TINY)
def test_tiny(tmp_path: Path, name: str) -> None:
    solved = solve_central(loaded(tmp_path, TINY[name].study), gap=0)
    assert solved.cost == pytest.approx(TINY[name].optimal_cost)


def test_congestion_costs(tmp_path: Path) -> None:
    study = FEASIBLE["congested"](SMALL)
    congested = relax_central(loaded(tmp_path, study)).bound
    for area in study.areas.values():
        del area["network"]
    free = relax_central(loaded(tmp_path, study)).bound
    assert congested and free and congested > 1.001 * free
