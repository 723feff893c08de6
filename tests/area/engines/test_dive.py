"""Rounding a large fleet of real units, many of which are small."""

from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from tieline.area.engines.dive import Diver
from tieline.area.engines.patience import WIDEST_GAP
from tieline.area.engines.recommit import advance_and_mend
from tieline.area.engines.search_settings import SearchSettings
from tieline.area.engines.terms import TermsReader
from tieline.area.model.build import build_problem
from tieline.area.model.inputs import AreaInputs
from tieline.generate import Fleet, Networks, Settings, generate
from tieline.solvers.backed import BackedRelaxation
from tieline.solvers.columns import ColumnRelaxation
from tieline.solvers.problem import AreaProblem
from tieline.solvers.relaxation import FREE, prices_only
from tieline.study import load_study
from tieline.v1.border_pb2 import ConfirmTask, QuoteTask, Task

from bench.ablations import settings_without
from tests.ablated import WITHOUT
from tests.catalogue import FEASIBLE
from tests.solvers.columns.cases import random_area, random_terms
from tests.solvers.columns.test_relaxation import nothing_fixed


def test_a_large_fleet_is_rounded_in_few_solves_and_at_little_cost(tmp_path: Path) -> None:
    settings = Settings(areas=2, generators=(400, 400), fleet=Fleet.CA, networks=Networks.NONE)
    FEASIBLE["plain"](settings).write(tmp_path / "study")
    study = load_study(tmp_path / "study")
    problem = build_problem(AreaInputs.from_study(study, next(iter(study.areas))))
    opening = Task(quote=QuoteTask(targets_mw=[0] * (len(problem.ties) * problem.periods)))
    diver = Diver(
        ColumnRelaxation(problem), problem, TermsReader.of(problem).of_quote(opening), seed=0
    )

    root = diver.solve(np.full((len(problem.units), problem.periods), FREE, np.int8))
    node = diver.advance(root)

    assert not root.integral
    assert node.integral
    assert diver.solves <= 15
    assert node.objective - root.objective <= root.share(1e-3)


@pytest.fixture(scope="module")
def areas(tmp_path_factory: pytest.TempPathFactory) -> list[AreaProblem]:
    problems = []
    for seed, fleet in ((3, Fleet.CA), (4, Fleet.RTS_GMLC)):
        folder = tmp_path_factory.mktemp("areas") / "study"
        settings = Settings(2, (200, 200), periods=12, seed=seed, fleet=fleet)
        FEASIBLE["plain"](replace(settings, networks=Networks.NONE)).write(folder)
        study = load_study(folder)
        problems += [build_problem(AreaInputs.from_study(study, name)) for name in study.areas]
    return problems


def solves_to_commit(problem: AreaProblem, buses: int, *without: str) -> int:
    """Its exports are pinned, so nobody else makes up for a rounding."""
    reader, ones = TermsReader.of(problem), np.ones(len(problem.ties) * problem.periods)
    price = reader.own_price or 1
    task = ConfirmTask(targets_mw=0 * ones, multipliers=-price * ones, premiums=30 * price * ones)
    terms = reader.exact(Task(typical_price=price, confirm=task))
    # Only the diver is told of the buses, since solving a network that large would take long.
    seen = replace(problem, load_share=np.full(buses, 1 / buses))
    settings = settings_without(WITHOUT + without)[1]
    diver = Diver(ColumnRelaxation(problem), seen, terms, seed=0, settings=settings)
    free = np.full((len(problem.units), problem.periods), FREE, np.int8)
    assert diver.advance(diver.solve(free)).integral
    return diver.solves


@pytest.mark.heuristic
@pytest.mark.parametrize(
    ("name", "area", "buses"),
    [("size-classes", 0, 1), ("impatient-dives", 2, 10_000)],
)
def test_a_heuristic_saves_a_quarter_of_a_dives_solves(
    name: str, area: int, buses: int, areas: list[AreaProblem]
) -> None:
    assert solves_to_commit(areas[area], buses) < 0.75 * solves_to_commit(areas[area], buses, name)


def test_a_dive_without_patience_is_shorter_but_takes_no_rounding_like_one_that_gave_up() -> None:
    solves, refused = {1e-9: 0, np.inf: 0}, 0
    for seed in range(40):
        rng = np.random.default_rng(seed)
        problem = random_area(rng)
        terms, ends = replace(random_terms(rng, problem), pin_price=0), []
        for work in solves:
            settings = SearchSettings(large_fleet_units=0, patient_work=work)
            diver = Diver(ColumnRelaxation(problem), problem, terms, 0, settings=settings)
            ends.append(diver.advance(diver.solve(nothing_fixed(problem))))
            solves[work] += diver.solves
            assert diver.may_search == (work == np.inf)
        hasty, patient = ends
        refused += not (hasty.has_shortfall or patient.is_near(hasty, WIDEST_GAP))
    assert solves[1e-9] < 0.75 * solves[np.inf]
    assert refused == 0


def test_a_rough_dive_ends_in_an_exact_plan_and_mends_what_it_overlooked(tmp_path: Path) -> None:
    settings = Settings(
        2, (200, 200), periods=72, seed=2, fleet=Fleet.RTS_GMLC, networks=Networks.NONE
    )
    generate(tmp_path / "study", settings)
    study = load_study(tmp_path / "study")
    seen = replace(build_problem(AreaInputs.from_study(study, next(iter(study.areas)))), ties=())
    terms = prices_only(np.zeros((0, seen.periods)), 1e4)
    diver = Diver(BackedRelaxation(seen).searcher(), seen, terms, seed=0)
    root = diver.solve(nothing_fixed(seen))
    plan = diver.advance(root)
    assert root.is_rough
    assert not plan.is_rough

    reserve_mw = seen.reserve_mw.copy()
    reserve_mw[28] = 100 + (diver.sizes_mw @ plan.solution.on - plan.solution.output_mw.sum(0))[28]
    true = replace(seen, reserve_mw=reserve_mw)
    diver = Diver(BackedRelaxation(true).searcher(), true, terms, seed=0)
    deluded = replace(plan, solution=replace(plan.solution, is_rough=True))
    assert diver.advance(deluded).solution.shortfall_mw[28] > 1
    assert advance_and_mend(diver, deluded, 0, backtracks=False).solution.shortfall_mw[28] < 1e-4
