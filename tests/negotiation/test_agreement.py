"""The coordinator's mathematics and the areas' solvers together, against the central solve."""

from pathlib import Path

import highspy
import pytest
from tieline.generate import GeneratedStudy, Settings
from tieline.reference.audit import audit
from tieline.reference.central import solve_central
from tieline.solvers.program import load_highs
from tieline.study import Study, load_study

from bench.rehearsal import Rehearsal, Setting, rehearse
from tests.catalogue import FEASIBLE, INFEASIBLE_IN_RELAXATION, INFEASIBLE_WITH_INTEGERS, TINY

QUICK = Settings(areas=3, generators=(20, 24), periods=8, seed=5)
# A count, unlike a time, gives the same result on a busy machine.
FEW_MOVES = "Improve.MostFailures=4", "Improve.SideAttempts=0"


def written(generated: GeneratedStudy, folder: Path) -> Study:
    generated.write(folder / "study")
    return load_study(folder / "study")


def checked_cost(study: Study, run: Rehearsal) -> float:
    assert run.result, run.reason
    verdict = audit(study, run.result)
    assert verdict.violations == ()
    assert verdict.phantom_mwh < 0.5
    assert verdict.cost is not None
    return verdict.cost


@pytest.mark.parametrize("kind", FEASIBLE)
def test_a_feasible_study_is_solved_and_its_gap_bound_holds(
    kind: str, negotiator: Path, tmp_path: Path
) -> None:
    study = written(FEASIBLE[kind](QUICK), tmp_path)
    run = rehearse(study, Setting(negotiator, without=FEW_MOVES))
    cost = checked_cost(study, run)

    central = solve_central(study, time_limit_s=10, gap=2e-3)
    assert central.cost is not None
    assert run.gap_bound is not None
    assert cost <= 1.01 * central.cost
    assert run.gap_bound >= cost - central.cost


@pytest.mark.parametrize("solver", ["columns", "plain"])
@pytest.mark.parametrize("name", TINY)
def test_a_study_solved_by_hand_reaches_its_optimum(
    name: str, solver: str, negotiator: Path, tmp_path: Path
) -> None:
    study = written(TINY[name].study, tmp_path)
    run = rehearse(study, Setting(negotiator, solver, improve_for_s=1))
    assert checked_cost(study, run) == pytest.approx(TINY[name].optimal_cost, rel=2e-3)


def test_the_gap_is_narrow_even_at_a_shedding_price_that_dwarfs_a_neighbours_costs(
    negotiator: Path, tmp_path: Path
) -> None:
    run = rehearse(written(TINY["shedding"].study, tmp_path), Setting(negotiator, improve_for_s=1))
    assert run.gap_bound is not None
    assert run.gap_bound < 1e-3 * TINY["shedding"].optimal_cost


@pytest.mark.parametrize("kind", INFEASIBLE_IN_RELAXATION)
def test_a_study_whose_relaxation_cannot_agree_is_refused_with_the_periods(
    kind: str, negotiator: Path, tmp_path: Path
) -> None:
    run = rehearse(
        written(INFEASIBLE_IN_RELAXATION[kind](QUICK), tmp_path),
        Setting(negotiator, improve_for_s=1),
    )
    assert run.result is None
    assert run.reason is not None
    assert "no agreement exists" in run.reason
    assert "period" in run.reason


def test_a_shortage_among_integer_only_areas_is_proven(negotiator: Path, tmp_path: Path) -> None:
    study = written(INFEASIBLE_IN_RELAXATION["transit-blocked"](QUICK), tmp_path)
    setting = Setting(negotiator, floor=lambda _area, _seconds: 40, bids_only=tuple(study.areas))
    assert "no agreement exists" in (rehearse(study, setting).reason or "")


@pytest.mark.parametrize("kind", INFEASIBLE_WITH_INTEGERS)
def test_a_study_whose_commitments_cannot_agree_is_never_published(
    kind: str, negotiator: Path, tmp_path: Path
) -> None:
    study = written(INFEASIBLE_WITH_INTEGERS[kind](QUICK), tmp_path)
    run = rehearse(study, Setting(negotiator, deadline_s=8))
    assert (run.result, run.reason) == (None, "deadline")


def test_a_rehearsal_survives_an_earlier_solve_on_several_threads(
    negotiator: Path, tmp_path: Path
) -> None:
    highspy.Highs.resetGlobalScheduler(True)
    load_highs(highspy.HighsLp(), threads=4).run()
    study = written(TINY["pair"].study, tmp_path)
    checked_cost(study, rehearse(study, Setting(negotiator, "plain", improve_for_s=1)))


@pytest.mark.parametrize("name", TINY)
def test_integer_only_areas_solve_a_study_solved_by_hand_and_their_bounds_hold(
    name: str, negotiator: Path, tmp_path: Path
) -> None:
    study, optimum = written(TINY[name].study, tmp_path), TINY[name].optimal_cost
    setting = Setting(negotiator, bids_only=tuple(study.areas), engine="bids-only-milp")
    run = rehearse(study, setting)
    cost = checked_cost(study, run)
    assert cost == pytest.approx(optimum, rel=5e-3)
    assert run.gap_bound is not None
    assert run.gap_bound >= cost - optimum - 1e-6 * abs(optimum)
