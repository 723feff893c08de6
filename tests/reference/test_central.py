from dataclasses import replace
from pathlib import Path

import pytest
from tieline.area.model.build import study_problem
from tieline.generate import Networks, Settings, generate
from tieline.reference.audit import audit
from tieline.reference.central import CentralSolution, Outcome, relax_central, solve_central
from tieline.reference.central.by_area import relax_by_area
from tieline.study import InputError, Result, Study, load_study
from tieline.study.documents import write_json

from tests.catalogue.handmade import unit_document
from tests.solvers.plain.cases import area, tie, two_areas


def trading_study(folder: Path) -> Study:
    """North's cheap unit is worth starting only if the south buys, and the tie ramps slowly."""
    cheap = unit_document(50, 100, 10, startup=[{"lag": 1, "cost": 500}])
    north, south = area(20, cheap, unit_document(0, 100, 35)), area(70, unit_document(0, 100, 30))
    return two_areas(folder, 3, north, south, link=tie(60, ramp_mw=25, flow_t0_mw=0))


# The tie carries 25, 50 and 60 MW. The cheap unit starts in period 1, once its minimum fits.
TRADING_COST = (45 * 35 + 45 * 30) + 500 + (70 * 10 + 20 * 30) + (80 * 10 + 10 * 30)


@pytest.fixture(params=["in one", "by area"])
def either_relaxation(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> None:
    if request.param == "by area":
        monkeypatch.setattr("tieline.reference.central.solve.MOST_UNIT_PERIODS_IN_ONE", 0)


@pytest.mark.usefixtures("either_relaxation")
def test_it_finds_the_optimum_worked_out_by_hand(tmp_path: Path) -> None:
    solution = solve_central(trading_study(tmp_path), gap=0)
    assert solution.outcome == Outcome.SOLVED
    assert solution.cost == pytest.approx(TRADING_COST)
    assert solution.gap == pytest.approx(0)
    assert solution.result is not None
    assert list(solution.result.flows_mw["link"]) == pytest.approx([25, 50, 60])


@pytest.mark.usefixtures("either_relaxation")
def test_the_relaxation_bounds_the_optimum(tmp_path: Path) -> None:
    relaxed = relax_central(trading_study(tmp_path))
    assert (relaxed.outcome, relaxed.result) == (Outcome.RELAXED, None)
    assert relaxed.bound is not None
    assert 3 * 90 * 10 < relaxed.bound < TRADING_COST


def test_a_scenario_is_solved_from_a_start_that_no_longer_fits(tmp_path: Path) -> None:
    start = solve_central(trading_study(tmp_path)).result
    write_json(tmp_path / "scenarios/outage/grid.json", {"ties": {"link": {"limit_mw": 0}}})
    solution = solve_central(load_study(tmp_path, "outage"), start=start)
    assert solution.cost == pytest.approx(3 * (20 * 35 + 70 * 30))


def test_a_start_that_lacks_an_area_is_bad_input(tmp_path: Path) -> None:
    with pytest.raises(InputError, match=r"dispatch/north\.json"):
        solve_central(trading_study(tmp_path), start=Result(None, {}, {}))


@pytest.mark.usefixtures("either_relaxation")
def test_out_of_time_it_claims_nothing(tmp_path: Path) -> None:
    solution = solve_central(trading_study(tmp_path), time_limit_s=0)
    assert solution == CentralSolution(Outcome.TIME_LIMIT)


def test_the_number_of_threads_may_change_between_solves(tmp_path: Path) -> None:
    study = trading_study(tmp_path)
    for threads in (2, 1):
        assert solve_central(study, threads=threads).cost == pytest.approx(TRADING_COST)


@pytest.mark.parametrize(
    ("demand_mw", "outcome"),
    [
        (49.99, Outcome.INFEASIBLE_INTEGERS),
        (50, Outcome.SOLVED),
        (80, Outcome.SOLVED),
        (80.01, Outcome.INFEASIBLE_RELAXATION),
    ],
)
@pytest.mark.usefixtures("either_relaxation")
def test_the_edges_of_feasibility(tmp_path: Path, demand_mw: float, outcome: Outcome) -> None:
    study = two_areas(
        tmp_path, 2, area(0, unit_document(50, 100, 10)), area(demand_mw), link=tie(80)
    )
    assert solve_central(study).outcome == outcome


@pytest.mark.parametrize(
    ("demand_mw", "outcome"), [(0, Outcome.SOLVED), (20, Outcome.INFEASIBLE_RELAXATION)]
)
def test_islands_without_any_generator_get_a_verdict(
    tmp_path: Path, demand_mw: float, outcome: Outcome
) -> None:
    assert solve_central(two_areas(tmp_path, 2, area(0), area(demand_mw))).outcome == outcome


def test_a_study_with_no_thermal_units_costs_nothing(tmp_path: Path) -> None:
    wind = {"wind": {"power_output_minimum": 0, "power_output_maximum": 50}}
    study = two_areas(tmp_path, 2, area(0, renewable_generators=wind), area(30), link=tie(80))
    solution = solve_central(study)
    assert (solution.outcome, solution.cost, solution.gap) == (Outcome.SOLVED, 0, 0)


@pytest.mark.parametrize(("seed", "money_scale"), [(1, 1), (2, 1e-3), (3, 1e3)])
def test_the_validator_agrees_on_a_generated_study(
    tmp_path: Path, seed: int, money_scale: float
) -> None:
    settings = Settings(3, (3, 6), periods=8, seed=seed, networks=Networks.ALL)
    generate(tmp_path, replace(settings, money_scale=money_scale))
    study = load_study(tmp_path)
    solution = solve_central(study, gap=1e-3)

    assert solution.outcome == Outcome.SOLVED
    assert solution.result is not None
    verdict = audit(study, solution.result)
    assert verdict.violations == ()
    assert verdict.cost == pytest.approx(solution.cost, rel=1e-8)
    assert verdict.phantom_mwh < 1e-3

    problems = {name: study_problem(study, name) for name in study.areas}
    assert relax_by_area(problems, 60).bound == pytest.approx(relax_central(study).bound, rel=1e-2)


def test_the_result_of_a_study_with_times_passes_its_own_check(tmp_path: Path) -> None:
    """The forecast begins an hour before the horizon, so a result without a time fits nothing."""
    forecast = {"start": "2030-01-01T00:00Z", "time_periods": 3}
    write_json(tmp_path / "areas/a.json", area([10, 20, 30], unit_document(0, 100, 10), **forecast))
    grid = {"start": "2030-01-01T01:00Z", "periods": 2, "areas": ["a"], "ties": {}}
    write_json(tmp_path / "grid.json", grid)
    result = solve_central(study := load_study(tmp_path)).result
    assert result is not None
    found = audit(study, result)
    assert found.valid
    assert found.cost == pytest.approx((20 + 30) * 10)
