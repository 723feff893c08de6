"""The end prices of areas whose own solvers report no prices."""

import json
import math
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import numpy as np
import pytest
from tieline.area.engines.own.appraisal import searched_prices
from tieline.area.engines.own.model import OwnModel
from tieline.area.engines.own.planner import OwnPlanner
from tieline.area.model.inputs import AreaInputs
from tieline.area.tasks.engine_prices import EnginePrices
from tieline.study import Study, load_study
from tieline.v1.border_pb2 import Task

from bench.rehearsal import Rehearsal, Setting, rehearse
from tests.adapter.example import patch_file

pytestmark = pytest.mark.usefixtures("named_engines")


def valleys(
    folder: Path, ties: int, exporter: float, importer: float, lake_mwh: float = 0, **tie: object
) -> Study:
    """Each has a gas plant at the given price. Only the exporter may have a lake."""
    (folder / "areas").mkdir(parents=True)
    links = {f"t{n}": {"from": "a", "to": "b", "limit_mw": 100} | tie for n in range(ties)}
    grid = {"periods": 3, "areas": ["a", "b"], "ties": links}
    (folder / "grid.json").write_text(json.dumps(grid))
    for name, price, lake in [("a", exporter, lake_mwh), ("b", importer, 0)]:
        gas = {"min_mw": 0, "max_mw": 1000, "per_mwh": price, "per_hour": 0}
        area = {"solver": "valley:Valley", "demand_mw": [500] * 3, "lake_mwh": lake, "gas": gas}
        (folder / f"areas/{name}.json").write_text(json.dumps(area))
    return load_study(folder)


def play(study: Study, negotiator: Path, base: Rehearsal | None = None) -> Rehearsal:
    from_period = 2 if base else 0
    setting = Setting(
        negotiator,
        floor=lambda *_: 2,
        floors_only=True,
        base=base,
        from_period=from_period,
        improve_for_s=0,
    )
    run = rehearse(study, setting)
    assert run.result, run.reason
    return run


@pytest.mark.parametrize(("ties", "exporter", "importer"), [(1, 40, 500), (2, 4, 50)])
def test_a_full_tie_that_is_kept_has_todays_price(
    ties: int, exporter: float, importer: float, negotiator: Path, tmp_path: Path
) -> None:
    base = play(valleys(tmp_path / "before", ties, 40, 50), negotiator)
    run = play(valleys(tmp_path / "after", ties, exporter, importer), negotiator, base)
    assert run.prices
    assert run.prices["t0"] == pytest.approx([(exporter + importer) / 2], rel=0.01)


@pytest.mark.parametrize(
    "tie",
    [
        {},
        {"ramp_mw": 20, "flow_t0_mw": 0},
        {"ramp_mw": 60, "flow_t0_mw": 0, "limit_mw": [100, 100, 0]},
        {"limit_mw": 0},
    ],
)
def test_a_full_tie_of_a_first_run_is_priced_halfway(
    tie: dict[str, object], negotiator: Path, tmp_path: Path
) -> None:
    run = play(valleys(tmp_path, 1, 400, 50, 9000, **tie), negotiator)
    assert run.prices
    assert run.prices["t0"] == pytest.approx([25] * 3, rel=0.01)


@pytest.mark.parametrize(("failures", "known"), [(1, 1), (100, math.nan)])
def test_a_solver_that_fails_to_show_its_price_leaves_no_false_price(
    failures: int, known: float, negotiator: Path, tmp_path: Path
) -> None:
    run = None
    for importer in (50, 500):
        valleys(folder := tmp_path / str(importer), 1, 400, importer, 9000)
        failing = {"solver": "tests.adapter.gallery:FailsAtAppraisals", "failures": failures}
        patch_file(folder / "areas/a.json", failing)
        run = play(load_study(folder), negotiator, run)
        assert run.prices
        assert run.prices["t0"][-1] == pytest.approx(known * importer / 2, rel=0.01, nan_ok=True)


def engines(folder: Path, exporter: float, importer: float, limit_mw: float) -> Study:
    """Each takes bids, reports no prices, and has one unit at the given price."""
    (folder / "areas").mkdir()
    ties = {"t0": {"from": "a", "to": "b", "limit_mw": limit_mw}}
    (folder / "grid.json").write_text(json.dumps({"periods": 3, "areas": ["a", "b"], "ties": ties}))
    for name, price in [("a", exporter), ("b", importer)]:
        unit = {"no_load": 0, "price": price, "min_mw": 0, "max_mw": 1000, "start": 0}
        solver = {"solver": "tests.adapter.outsiders.loose_milp:LooseMilp", "typical_price": 50}
        area = solver | {"gap": 0, "demand_mw": [500] * 3, "units": [unit]}
        (folder / f"areas/{name}.json").write_text(json.dumps(area))
    return load_study(folder)


@pytest.mark.parametrize(
    ("exporter", "importer", "limit_mw"),
    [(10, 50, 100), (10, 500, 100), (1, 50, 100), (10, 500, 0)],
)
def test_a_full_tie_between_engines_without_prices_is_priced_halfway(
    exporter: float, importer: float, limit_mw: float, negotiator: Path, tmp_path: Path
) -> None:
    run = play(engines(tmp_path, exporter, importer, limit_mw), negotiator)
    assert run.prices
    assert run.prices["t0"] == pytest.approx([(exporter + importer) / 2] * 3, rel=0.01)


@pytest.mark.parametrize(("exporter", "importer"), [(10, 500), (10.3, 47), (31, 2900)])
def test_a_slow_engine_without_prices_shows_them_in_the_call_that_makes_its_plan(
    exporter: float, importer: float, negotiator: Path, tmp_path: Path
) -> None:
    setting = Setting(negotiator, floor=lambda *_: 40, floors_only=True, improve_for_s=0)
    run = rehearse(engines(tmp_path, exporter, importer, 100), setting)
    assert run.result and run.result.end_prices
    for end, price in (("from", exporter), ("to", importer)):
        assert run.result.end_prices["t0"][end] == pytest.approx([price] * 3, rel=0.01)
    assert "appraise" not in {line.task for line in run.history}


@pytest.mark.parametrize("ties", [1, 4])
def test_a_slow_engine_without_duals_shows_its_price_over_a_long_horizon(
    ties, negotiator, tmp_path
):
    engines(tmp_path, 10, 500, 100)
    periods, links = (
        120 // ties,
        {f"t{n}": {"from": "a", "to": "b", "limit_mw": 25} for n in range(ties)},
    )
    patch_file(tmp_path / "grid.json", {"periods": periods, "ties": links})
    for name in "ab":
        patch_file(tmp_path / f"areas/{name}.json", {"demand_mw": [500] * periods})
    setting = Setting(negotiator, floor=lambda *_: 40, floors_only=True, improve_for_s=0)
    result = rehearse(load_study(tmp_path), setting).result
    assert result
    assert result.end_prices
    for end, price in (("from", 10), ("to", 500)):
        assert result.end_prices["t0"][end] == pytest.approx([price] * periods, rel=0.01)


def test_an_engine_of_whole_mw_is_not_given_a_price_that_it_has_not_shown(
    negotiator: Path, tmp_path: Path
) -> None:
    engines(tmp_path, 10, 500, 100)
    patch_file(tmp_path / "areas/b.json", {"whole_mw": True})
    run = play(load_study(tmp_path), negotiator)
    assert run.prices
    assert run.prices["t0"] == pytest.approx([math.nan] * 3, nan_ok=True)


def let_each_solve_take(monkeypatch: pytest.MonkeyPatch, **seconds: float) -> None:
    """On the rehearsal's clock, whose floors count a call of many solves as one."""
    spent, solve = [], OwnModel.solve

    def timed(model: OwnModel, *arguments: Any, **options: Any) -> Any:
        spent.append(seconds[model.inputs.name])
        return solve(model, *arguments, **options)

    monkeypatch.setattr(OwnModel, "solve", timed)
    monkeypatch.setattr("bench.rehearsal._processor_s", lambda: sum(spent))
    monkeypatch.setattr("tieline.area.engines.own.engine.time", Mock(monotonic=lambda: sum(spent)))


@pytest.mark.parametrize(("a", "b"), [(0.3, 40), (40, 0.3)])
def test_a_full_tie_to_a_slow_own_solver_is_priced_halfway(
    a: float, b: float, negotiator: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    let_each_solve_take(monkeypatch, a=a, b=b)
    run = None
    for importer in (50, 500):
        study = valleys(tmp_path / str(importer), 1, 10, importer)
        run = rehearse(study, Setting(negotiator, base=run, improve_for_s=0))
        assert run.prices
        assert run.prices["t0"] == pytest.approx([(10 + importer) / 2] * 3, rel=0.01)


@pytest.mark.parametrize(("b", "deadlines_s"), [(40, [350]), (0.3, [250, 100])])
def test_finding_a_price_does_not_cost_a_run_its_deadline(
    b: float,
    deadlines_s: list[float],
    negotiator: Path,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    let_each_solve_take(monkeypatch, a=40, b=b)
    run = None
    for importer, deadline_s in zip((50, 500), deadlines_s, strict=False):
        study = valleys(tmp_path / str(importer), 1, 10, importer)
        run = rehearse(study, Setting(negotiator, base=run, deadline_s=deadline_s, improve_for_s=0))
        assert run.prices, run.reason
        assert all(
            math.isnan(p) or abs(2 * p / (10 + importer) - 1) < 0.01 for p in run.prices["t0"]
        )


@pytest.mark.parametrize(
    "tie", [{"limit_mw": -100, "reverse_limit_mw": 100}, {"ramp_mw": 0, "flow_t0_mw": -99.9}]
)
def test_a_solver_is_asked_only_within_half_a_mw_of_its_plan(
    tie: dict[str, Any], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Its answers at other flows, whatever is proposed, would give away more of its costs."""
    model = OwnModel(AreaInputs.from_study(valleys(tmp_path, 1, 400, 50, **tie), "a"))
    found, solve = [], OwnModel.solve

    def recorded(*arguments: Any, **options: Any) -> Any:
        found.append((answer := solve(*arguments, **options)).exports_mw)
        return answer

    monkeypatch.setattr(OwnModel, "solve", recorded)
    on, at_mw = np.ones_like(model.nothing_fixed(), bool), np.full((1, 3), -99.9)
    prices = searched_prices(model, on, at_mw, np.array([[-1e5, 400, 1e5]]))
    assert np.abs(found - at_mw).max() <= 0.5 + 1e-6
    assert prices == pytest.approx(np.full((1, 3), 400), rel=0.005)


@pytest.mark.parametrize("gives_prices", [True, False])
def test_an_engine_is_offered_at_most_a_mw_beyond_a_full_tie(
    gives_prices: bool, tmp_path: Path
) -> None:
    inputs = AreaInputs.from_study(valleys(tmp_path, 1, 400, 50), "a")
    planner, at_mw = OwnPlanner(inputs), np.full((1, 3), -100.0)
    planner.plan = call = Mock(side_effect=InterruptedError)  # type: ignore[method-assign]
    task = Task(proposed_prices=[-1e5, 400, 1e5], typical_price=50)
    earlier = None if gives_prices else np.full((1, 3), np.nan)
    with pytest.raises(InterruptedError):
        EnginePrices(inputs, planner).in_another_call(
            task, Mock(series={}, thermal={}, renewable_mw={}), at_mw, 60, earlier
        )
    assert call.call_args.args[0].edges_mw.min() >= (-100 if gives_prices else -101) - 1e-9
