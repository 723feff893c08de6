"""An area that is an MPS or LP file."""

import json
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any

import highspy
import numpy as np
import pytest
from tieline.area.alone import go_alone
from tieline.area.engines.own.planner import planner_for
from tieline.area.model.inputs import AreaInputs
from tieline.area.tasks.responder import Responder
from tieline.study import InputError, Study, load_study
from tieline.v1.border_pb2 import Answer, ConfirmTask, Task
from tieline.v1.worker_pb2 import GetInputsResponse, Job

from tests.adapter.example import ENGINES, engines_study, faults, patch_file

MODEL = (ENGINES / "areas" / "valley.lp").read_text()
ALONE_COST = 250 * 55 + 2 * 900  # the lake leaves 250 MWh to two hours of gas
STARTS = "".join(f" up_{t}: start_{t}_1 - on_{t} + on_{t - 1} >= 0\n" for t in range(1, 8))


def valley(folder: Path, model: str = MODEL, **changes: Any) -> Study:
    (engines_study(folder, "valley", **changes) / "areas" / "valley.lp").write_text(model)
    return load_study(folder, only=["valley"])


def cost_alone(study: Study) -> float | None:
    return go_alone(AreaInputs.from_study(study, "valley")).cost


def test_an_mps_file_that_maximises_and_counts_from_one_is_the_same_area(tmp_path: Path) -> None:
    assert cost_alone(valley(tmp_path)) == pytest.approx(ALONE_COST)
    highs = highspy.Highs()
    highs.readModel(str(tmp_path / "areas" / "valley.lp"))
    lp = highs.getLp()
    lp.col_names_ = [f"x[{int(name[-1]) + 1},{name[:-2]}]" for name in lp.col_names_]
    lp.sense_, lp.col_cost_ = highspy.ObjSense.kMaximize, -np.array(lp.col_cost_)
    highs.passModel(lp)
    highs.writeModel(str(tmp_path / "areas" / "valley.mps"))
    exports = {"pass": "x[{t},pass]", "ridge": "x[{t},ridge]"}
    study = valley(tmp_path, model_file="valley.mps", exports=exports)
    assert cost_alone(study) == pytest.approx(ALONE_COST)
    assert faults(study, "valley") == {}


def test_a_model_with_a_general_integer_takes_only_bids(tmp_path: Path) -> None:
    assert planner_for(AreaInputs.from_study(valley(tmp_path), "valley")) is None
    model = MODEL.replace(" cost:", " cost: 10 crews").replace("End", "General\n crews\nEnd")
    study = valley(tmp_path, model.replace("Bounds", " crew: gas_4 - 50 crews <= 0\nBounds"))
    assert planner_for(AreaInputs.from_study(study, "valley"))
    assert faults(study, "valley") == {}


def test_a_balance_may_have_variables_of_other_periods(tmp_path: Path) -> None:
    def with_shifts(balance: re.Match[str]) -> str:
        t = int(balance[1])
        return f"{balance[0]} + shift_{t}_7" if t < 2 else balance[0] + shifts * (t == 7)

    shifts = " - shift_0_7 - shift_1_7"
    model = re.sub(r"- ridge_(\d)", with_shifts, MODEL)
    assert model != MODEL
    valley(tmp_path, model)


@pytest.mark.parametrize(
    "terms",
    [
        # Two units whose output rises for two periods after a start.
        lambda t: [f"start_{unit}_{t - lag}" for unit in (1, 2) for lag in (1, 2) if t >= lag],
        # Water that takes one period from the first dam, and two from the second.
        lambda t: [f"release_{dam}_{t - dam}" for dam in (1, 2) if t >= dam],
        # Two contracts that have no period.
        lambda t: ["block1"] * (t < 4) + ["block2"] * (2 <= t < 6),
    ],
    ids=["starts", "cascade", "blocks"],
)
def test_a_units_number_may_happen_to_be_a_periods(
    tmp_path: Path, terms: Callable[[int], list[str]]
) -> None:
    def with_terms(balance: re.Match[str]) -> str:
        t = int(balance[1])
        return " + ".join([balance[0], *terms(t), *(f"{fuel}_{t}" for fuel in ("coal", "oil"))])

    valley(tmp_path, re.sub(r"- ridge_(\d)", with_terms, MODEL))


@pytest.mark.parametrize("periods", range(1, 9))
def test_a_longer_model_serves_every_horizon_though_it_pairs_stops_with_starts(
    tmp_path: Path, periods: int
) -> None:
    """A stop within the horizon is paired with starts beyond it, which are of their own periods."""
    rows, pairs = [], [(stop, start) for start in range(8) for stop in range(start - 3, start)]
    for t in range(1, 8):
        starts = "".join(f" - hot_{a}_{b}" for a, b in pairs if a > 0 and b == t)
        stops = "".join(f" - hot_{a}_{b}" for a, b in pairs if a == t)
        rows += [f"start_{t} - stop_{t} - on_{t} + on_{t - 1} = 0"]
        rows += [f"start_{t}{starts} >= 0", f"stop_{t}{stops} >= 0"]
    added = "".join(f" pairs{number}: {row}\n" for number, row in enumerate(rows))
    engines_study(tmp_path, "valley", start=(start := "2030-01-01T00:00:00Z"), stores=[])
    patch_file(tmp_path / "grid.json", {"start": start, "periods": periods})
    (tmp_path / "areas/valley.lp").write_text(MODEL.replace("Bounds", added + "Bounds"))
    assert cost_alone(load_study(tmp_path, only=["valley"])) is not None


def with_budgets(*bought: list[str]) -> str:
    gas = " ".join(f"+ gas_{t}" for t in range(8))
    rows = (f" fuel{k}: {gas} - {' - '.join(names)} <= 0\n" for k, names in enumerate(bought))
    return MODEL.replace("Bounds", "".join(rows) + "Bounds")


@pytest.mark.parametrize(
    "budgets",
    [
        [[f"delivery_{t}_1" for t in range(8)]],
        [[f"delivery_{t}_1" for t in range(1, 8)]],
        [[f"delivery_{t}_{contract}" for t in range(8) for contract in (1, 2, 3)]],
        [[f"delivery_{t}_{contract}" for t in range(8) for contract in range(30)]],
        [[f"delivery_{t}_2030" for t in range(8)]],
        [[f"delivery_{t}_1" for t in half] for half in (range(4), range(4, 8))],
        [[f"delivery_t{t}" for t in range(8)]],
    ],
    ids=range(7),
)
def test_a_misnamed_series_that_is_only_in_a_budget_is_rejected(
    tmp_path: Path, budgets: list[list[str]]
) -> None:
    with pytest.raises(InputError, match=r"valley.json: period_pattern: .* delivery_.* row fuel"):
        valley(tmp_path, with_budgets(*budgets))


@pytest.mark.parametrize(
    "budgets",
    [
        [[f"delivery_{contract}_{t}" for t in range(8) for contract in range(8)]],
        [[f"delivery_{contract}_{t}" for t in range(1, 8) for contract in range(8)]],
        [[f"delivery_{contract}_{t}" for t in (0, 4) for contract in range(1, 6)]],
        [[f"excess_{unit}_7"] for unit in range(8)],
        [[f"tier{k}" for k in range(1, 9)]],
        [[f"tier{k}" for k in range(7)]],
    ],
    ids=range(6),
)
def test_a_budget_may_have_as_many_contracts_as_there_are_periods(
    tmp_path: Path, budgets: list[list[str]]
) -> None:
    valley(tmp_path, with_budgets(*budgets))


@pytest.mark.parametrize(
    ("word", "budget"),
    [
        ("delivery", [f"delivery_{contract}_{t}" for t in range(6) for contract in range(1, 8)]),
        ("excess_unit", [f"excess_unit{unit}_7" for unit in range(8)]),
        ("d", [f"d{k}" for k in range(8)]),
    ],
    ids=range(3),
)
def test_a_pattern_that_names_a_family_settles_where_its_period_is(
    tmp_path: Path, word: str, budget: list[str]
) -> None:
    (engines_study(tmp_path) / "areas/valley.lp").write_text(with_budgets(budget))
    patch_file(tmp_path / "areas/valley.json", {"period_pattern": r"^(?:gas|.*)_(\d+)$"})
    with pytest.raises(InputError, match=re.escape(f"(?#{word})")):
        load_study(tmp_path, only=["valley"])
    patch_file(tmp_path / "areas/valley.json", {"period_pattern": rf"^.*_(\d+)$(?#{word})"})
    assert cost_alone(load_study(tmp_path, only=["valley"])) is not None


@pytest.mark.parametrize(
    ("name", "pattern"),
    [
        ("z", r"^[a-z_0-9]*_(\d+)$"),
        ("P", r"^.*_(?P<period>\d+)$"),
        ("x", r"(?x) ^.* _ (\d+) $"),
        ("gas_bought", r"^(?:gas|.*)_(\d+)$"),
        ("fuel_spot", r"^.*_(\d+)$(?#fuel)(?#fuel_contract)"),
    ],
)
def test_a_misnamed_series_is_not_settled_by_chance(
    tmp_path: Path, name: str, pattern: str
) -> None:
    model = with_budgets([f"{name}_{t}_1" for t in range(8)])
    (engines_study(tmp_path) / "areas/valley.lp").write_text(model)
    patch_file(tmp_path / "areas/valley.json", {"period_pattern": pattern})
    with pytest.raises(InputError, match=f"period_pattern: .* {name}_"):
        load_study(tmp_path, only=["valley"])


def test_the_error_gives_the_whole_pattern_to_a_file_that_has_none(tmp_path: Path) -> None:
    budget = [f"delivery_{contract}_{t}" for t in range(6) for contract in range(1, 8)]
    with pytest.raises(InputError, match="set it to ") as raised:
        valley(tmp_path, with_budgets(budget))
    pattern = json.loads(str(raised.value).partition("set it to ")[2])
    patch_file(tmp_path / "areas/valley.json", {"period_pattern": pattern})
    assert cost_alone(load_study(tmp_path, only=["valley"])) is not None


def test_a_tie_that_the_grid_has_lost_carries_nothing(tmp_path: Path) -> None:
    engines_study(tmp_path)
    patch_file(tmp_path / "grid.json", {"ties": {"ridge": None}})
    assert cost_alone(load_study(tmp_path, only=["valley"])) == pytest.approx(ALONE_COST)


def test_a_scenario_brings_its_own_model(tmp_path: Path) -> None:
    (patches := engines_study(tmp_path) / "scenarios" / "dry" / "areas").mkdir(parents=True)
    (patches / "valley.json").write_text(json.dumps({"model_file": "dry.lp"}))
    (patches / "dry.lp").write_text(MODEL.replace("= 700", "= 690"))
    study = load_study(tmp_path, "dry", only=["valley"])
    assert cost_alone(study) == pytest.approx(ALONE_COST + 10 * 55)


@pytest.mark.parametrize(
    ("model", "changes", "message"),
    [
        ("Minimize what", {}, "model_file: valley.lp, line 1: expected a sign, a section or End"),
        (MODEL.replace(" cost:", " cost: [ gas_0^2 ] / 2"), {}, "model_file: .* quadratic"),
        (MODEL.replace("pass_7", "pass_8"), {}, "exports.pass: .* each of 8 periods"),
        (MODEL, {"model_file": "../grid.lp"}, "model_file: must name an .lp or .mps file in its"),
        (MODEL, {"exports": {"pass": None}}, "exports.pass: is missing"),
        (MODEL, {"exports": {"pass": "pass"}}, "exports.pass: .* did you mean 'pass_{t}'"),
        (MODEL, {"period_pattern": "("}, "period_pattern: must be a regular expression"),
        (re.sub(r"(gas|water)_(\d)", r"\1_\2_1", MODEL), {}, "period_pattern: .* of gas_0_1"),
        (MODEL, {"command": ["sh"]}, "command: is an unknown field"),
        (MODEL, {"exports": {"ridge": "pass_{t}"}}, "exports.ridge: .* already the export on"),
        (MODEL.replace("900 on_1", "900 on_01"), {}, "period_pattern: .* on_01 and on_1"),
        (re.sub(r"gas_(\d)", r"gas_\1_1", MODEL), {}, "period_pattern: .* of gas_0_1"),
        (re.sub(r"gas_(\d)", r"gas_t\1", MODEL), {}, "period_pattern: .* of gas_t0"),
        (re.sub(r"on_(\d)", r"on_\1_1", MODEL), {}, "period_pattern: .* of on_0_1"),
        (re.sub(r"lake_(\d)", r"lake_\1_1", MODEL), {}, "period_pattern: .* of lake_2_1"),
        (re.sub(r"lake_(\d)", r"lake\1", MODEL), {}, "period_pattern: .* of lake0"),
        (MODEL.replace("Bounds", STARTS + "Bounds"), {}, "period_pattern: .* of start_3_1"),
    ],
    ids=range(17),
)
def test_a_bad_file_names_its_field(
    tmp_path: Path, model: str, changes: dict[str, Any], message: str
) -> None:
    with pytest.raises(InputError, match=f"valley.json: {message}"):
        valley(tmp_path, model, **changes)


def test_a_confirmed_plan_of_an_own_solver_has_end_prices_only_for_a_proposal(
    tmp_path: Path,
) -> None:
    """A slow area may be asked only to confirm, and its multipliers are then just the task's."""
    study = valley(tmp_path)
    area_json, brief = study.area_json["valley"], study.brief("valley")
    responder = Responder(GetInputsResponse(area="valley", brief=brief, area_json=area_json))
    confirm = ConfirmTask(targets_mw=[0] * 16, multipliers=[-50] * 16, premiums=[1000] * 16)
    for proposed in ([], [50] * 16):
        task = Task(confirm=confirm, typical_price=50, proposed_prices=proposed)
        answer = responder.answer(Job(task=task)).answer
        assert (answer.status, len(answer.end_prices)) == (Answer.STATUS_SOLVED, len(proposed))
