"""Ties with a reactance: the method and the central solve, judged by one joint power flow."""

import json
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.validator.physical import overloads
from tieline.generate import Networks, Settings, generate
from tieline.reference.audit import audit
from tieline.reference.central import relax_central, solve_central
from tieline.reference.prices import wrong_prices
from tieline.study import Study, load_study
from tieline.study.documents import write_json

from bench.rehearsal import Rehearsal, Setting, rehearse
from tests.catalogue.handmade import unit_document
from tests.study.cases import write

pytestmark = pytest.mark.xdist_group("loop law")

SETTINGS = Settings(3, (12, 16), 6, 6, seed=3, networks=Networks.ALL, buses=8, reactances=True)


def triangle(folder: Path, south_mw: float = 400, **direct: Any) -> Study:
    """Two thirds of what the cheap north sends south takes the direct tie, while that is closed."""

    def area(demand_mw: float, most_mw: float, price: float) -> dict[str, Any]:
        units = {"unit": unit_document(0, most_mw, price)}
        needs = {"time_periods": 2, "demand": demand_mw, "reserves": 0}
        return needs | {"thermal_generators": units, "share_market_flows": True}

    def tie(start: str, end: str, limit_mw: Any) -> dict[str, Any]:
        return {"from": start, "to": end, "limit_mw": limit_mw, "reactance": 0.1}

    ties = {
        "direct": tie("north", "south", [100, 0]) | direct,
        "upper": tie("north", "west", 200),
        "lower": tie("south", "west", 200),
    }
    files = {
        "grid.json": {"periods": 2, "areas": ["north", "south", "west"], "ties": ties},
        "areas/north.json": area(0, 1000, 10),
        "areas/south.json": area(south_mw, 300, 50),
        "areas/west.json": area(0, 0, 0),
    }
    return load_study(write(folder, files))


TRIANGLE_COST = (150 * 10 + 250 * 50) + (200 * 10 + 200 * 50)


def checked(study: Study, setting: Setting) -> tuple[Rehearsal, float]:
    run = rehearse(study, replace(setting, without=("further-attempts", "Fix.PolishRounds=0")))
    assert run.result, run.reason
    base = setting.base.result if setting.base else None
    verdict = audit(study, run.result, setting.from_period, base, also=wrong_prices)
    assert verdict.violations == ()
    assert verdict.physical_error_mw is not None
    assert verdict.cost is not None
    return run, verdict.cost


@pytest.mark.parametrize("bids_only", [(), ("north",)])
def test_a_full_tie_limits_its_loop_until_it_is_opened(
    bids_only: tuple[str, ...], negotiator: Path, tmp_path: Path
) -> None:
    _, cost = checked(triangle(tmp_path), Setting(negotiator, bids_only=bids_only))
    assert cost == pytest.approx(TRIANGLE_COST, rel=5e-3)


def test_a_demand_that_only_the_loop_law_denies_is_proven_infeasible(
    negotiator: Path, tmp_path: Path
) -> None:
    run = rehearse(triangle(tmp_path, south_mw=480), Setting(negotiator))
    assert "no agreement exists" in (run.reason or "")
    assert "period 0" in (run.reason or "")


def test_check_and_central_know_the_law(tmp_path: Path) -> None:
    study, exchanges = triangle(tmp_path / "a"), triangle(tmp_path / "b", reactance=None)
    lawful, lawless = solve_central(study), solve_central(exchanges)
    assert lawful.cost == pytest.approx(TRIANGLE_COST)
    assert lawful.result
    assert lawless.result
    assert audit(study, lawful.result).physical_error_mw == pytest.approx(0, abs=1e-6)
    broken = {(v.rule, v.where, v.period) for v in audit(study, lawless.result).violations}
    assert broken >= {(rule, "schedule/flows/direct", 0) for rule in ("physics", "overload")}


@pytest.fixture(scope="module")
def meshed(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Three networks, with an HVDC tie beside the loops, and a ramp on one AC tie."""
    study = generate(folder := tmp_path_factory.mktemp("meshed") / "study", SETTINGS)
    kinds = [tie["kind"] for tie in study.grid["ties"].values()]
    assert kinds.count("ac") > 3
    assert "hvdc" in kinds
    tie = [*study.grid["ties"].values()][kinds.index("ac")]
    tie["ramp_mw"] = 0.3 * np.max(tie["limit_mw"])
    write_json(folder / "grid.json", study.grid)
    return folder


@pytest.fixture(scope="module")
def day_ahead(meshed: Path, negotiator: Path) -> Rehearsal:
    return checked(load_study(meshed), Setting(negotiator))[0]


@pytest.mark.parametrize("slow", ["", "northmarch"])
def test_networks_agree_near_the_central_optimum_and_the_gap_bound_holds(
    slow: str, meshed: Path, negotiator: Path
) -> None:
    study = load_study(meshed)
    run, cost = checked(study, Setting(negotiator, floor=lambda area, _: 40 * (area == slow)))
    central = solve_central(study, time_limit_s=60, gap=2e-3)
    assert central.cost is not None
    assert run.gap_bound is not None
    assert cost - central.cost <= min(run.gap_bound, 0.01 * central.cost)


def test_the_relaxation_by_area_has_the_same_law(
    meshed: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    in_one = relax_central(load_study(meshed)).bound
    monkeypatch.setattr("tieline.reference.central.solve.MOST_UNIT_PERIODS_IN_ONE", 0)
    assert relax_central(load_study(meshed)).bound == pytest.approx(in_one, rel=1e-3)


def test_unchanged_data_keep_the_flows(
    meshed: Path, negotiator: Path, day_ahead: Rehearsal
) -> None:
    run, _ = checked(load_study(meshed), Setting(negotiator, base=day_ahead, from_period=2))
    assert run.result
    assert day_ahead.result
    assert run.result.flows_mw == day_ahead.result.flows_mw


@pytest.mark.parametrize("scenario", ["tie-outage", "weaker-lines"])
def test_an_intraday_run_follows_a_change_in_the_network(
    scenario: str, meshed: Path, negotiator: Path, day_ahead: Rehearsal
) -> None:
    # Every plan still stands when one area's reactances all double, but the loop flows move.
    lines = json.loads((meshed / "areas/northmarch.json").read_bytes())["network"]["lines"]
    weaker = {name: {"reactance": 2 * line["reactance"]} for name, line in lines.items()}
    patch = meshed / "scenarios/weaker-lines/areas/northmarch.json"
    write_json(patch, {"network": {"lines": weaker}})
    checked(load_study(meshed, scenario), Setting(negotiator, base=day_ahead, from_period=2))


def test_an_area_finds_the_lines_that_a_loop_flow_overloads(
    meshed: Path, day_ahead: Rehearsal
) -> None:
    assert day_ahead.result
    inputs = AreaInputs.from_study(load_study(meshed), "northmarch")
    plan = Plan.from_json(inputs.name, SETTINGS.periods, day_ahead.result.plan_json[inputs.name])
    signs = {tie.name: 1 if tie.from_area == inputs.name else -1 for tie in inputs.brief.ties}
    exports_mw = np.array([sign * plan.flows_mw[tie] for tie, sign in signs.items()])
    assert inputs.mesh
    exports_mw[inputs.mesh.ties[[inputs.mesh.buses.argmin(), inputs.mesh.buses.argmax()]], 1] += [
        1e5,
        -1e5,
    ]
    margins_mw = np.array([0.5, 0.5, 1e5, 0.5, 0.5, 0.5])
    assert np.flatnonzero(overloads(inputs, plan, exports_mw, margins_mw)).tolist() == [1, 2]


def test_an_engine_that_only_takes_bids_cannot_steer_a_network(
    meshed: Path, negotiator: Path
) -> None:
    run = rehearse(load_study(meshed), Setting(negotiator, bids_only=("northmarch",)))
    assert run.reason == "the files of northmarch are unusable"
