from pathlib import Path

import pytest
from tieline.area.alone import Alone, Finding, go_alone
from tieline.area.model.inputs import AreaInputs
from tieline.generate import Networks, Settings, generate
from tieline.reference.central import solve_central
from tieline.study import load_study

from tests.adapter.example import EXAMPLE, example_study
from tests.area.handmade import RUNNING, inputs, plan
from tests.cluster.rig import write_json

pytestmark = pytest.mark.usefixtures("named_engines")


def test_the_range_holds_the_optimum_of_a_study_whose_ties_are_closed(tmp_path: Path) -> None:
    settings = Settings(2, (5, 8), periods=6, seed=3, networks=Networks.ALL, money_scale=0.01)
    generate(tmp_path, settings)
    study = load_study(tmp_path)
    closed = {"limit_mw": 0, "reverse_limit_mw": 0, "ramp_mw": None, "flow_t0_mw": None}
    patch = {"ties": dict.fromkeys(study.grid.ties, closed)}
    write_json(tmp_path / "scenarios/closed/grid.json", patch)
    optimum = solve_central(load_study(tmp_path, "closed"), gap=0).cost or 0

    found = [go_alone(AreaInputs.from_study(study, area)) for area in study.areas]
    assert {alone.finding for alone in found} == {Finding.POSSIBLE}
    assert sum(alone.least_cost or 0 for alone in found) <= optimum * (1 + 1e-6)
    assert optimum * (1 - 1e-6) <= sum(alone.cost or 0 for alone in found) <= optimum * 1.01


def test_an_area_that_needs_imports_is_told_how_much_and_when() -> None:
    alone = go_alone(inputs(RUNNING, demand=[50, 50, 130, 110, 50, 50]))
    assert (alone.finding, alone.cost, alone.least_cost) == (Finding.IMPOSSIBLE, None, None)
    assert alone.least_shortfall_mw == pytest.approx(40, abs=0.1)
    assert alone.short_periods == (2, 3)


def test_no_plan_is_claimed_where_only_a_unit_that_is_partly_on_would_do() -> None:
    alone = go_alone(inputs(demand=10))  # The unit's minimum is 20 MW.
    assert (alone.finding, alone.cost) == (Finding.UNKNOWN, None)


def test_the_past_may_have_needed_imports() -> None:
    past = plan([100, 100, 50, 50, 50, 50], flow_mw=[30, 30, 0, 0, 0, 0])
    demand = [130, 130, 50, 50, 50, 50]
    alone = go_alone(inputs(RUNNING, from_period=2, base=past, demand=demand))
    assert alone.cost == pytest.approx(4 * 50 * 10)


def test_an_own_solver_is_asked_with_its_ties_closed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.syspath_prepend(EXAMPLE)

    def valley(demand_mw: float) -> Alone:
        study = load_study(example_study(tmp_path, demand_mw=demand_mw, lake_mwh=600))
        return go_alone(AreaInputs.from_study(study, "valley"))

    # The lake covers six of eight hours, and gas the other two.
    assert valley(100).cost == pytest.approx(2 * (100 * 55 + 900))
    assert valley(300).finding == Finding.IMPOSSIBLE


def test_a_series_capacitor_may_drive_more_round_a_loop_than_the_area_produces() -> None:
    def line(reactance: float, limit_mw: float) -> dict[str, object]:
        return {"from": "x", "to": "y", "reactance": reactance, "limit_mw": limit_mw}

    def with_limit(limit_mw: float) -> Alone:
        network = {
            "load_share": {"x": 0, "y": 1},
            "lines": {"plain": line(0.1, limit_mw), "compensated": line(-0.101, limit_mw)},
            "generator_bus": {"g": "x"},
            "tie_bus": {"ba": "y"},
        }
        unit = RUNNING | {"must_run": 1}
        return go_alone(inputs(unit, demand=50, network=network))

    assert with_limit(6000).cost == pytest.approx(6 * 500)
    assert with_limit(1000).finding == Finding.IMPOSSIBLE
