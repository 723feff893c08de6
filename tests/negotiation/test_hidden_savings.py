"""Updates in which the published plans still stand, but a unit that was too large can now run."""

import json
from pathlib import Path

import pytest
from tieline.study import load_study
from tieline.study.documents import write_json

from bench.rehearsal import Rehearsal, Setting, rehearse
from tests.catalogue.handmade import unit_document

OFF = {"unit_on_t0": 0, "power_output_t0": 0, "time_up_t0": 0, "time_down_t0": 9}
CHANGES = {
    "wider tie": ("grid.json", {"ties": {"link": {"limit_mw": 201}}}),
    "lower minimum": (
        "areas/a.json",
        {"thermal_generators": {"cheap": unit_document(290, 400, 10) | OFF}},
    ),
}


def day_ahead(
    folder: Path, negotiator: Path, idle_units: int, other_trade_mw: int = 0
) -> Rehearsal:
    """The cheap unit makes 300 MW or more, but a's load and the tie take only 299."""
    ties = {"link": {"from": "a", "to": "b", "limit_mw": 199}}
    demands_mw = {"a": 100, "b": 201}
    if other_trade_mw:  # It makes the same saving a smaller share of the value traded.
        ties["other"] = {"from": "c", "to": "d", "limit_mw": other_trade_mw}
        demands_mw |= {"c": 0, "d": 2 * other_trade_mw}
    write_json(folder / "grid.json", {"periods": 4, "areas": list(demands_mw), "ties": ties})
    idle = {f"idle-{i}": unit_document(0, 5, 200 + i) for i in range(idle_units)}
    own_units = {
        "a": {"cheap": unit_document(300, 400, 10) | OFF, "dear": unit_document(0, 400, 50)},
        "b": {"dear": unit_document(0, 400, 51)},
        "c": {"large": unit_document(0, 20_000, 45)},
        "d": {"large": unit_document(0, 20_000, 55)},
    }
    for name, demand_mw in demands_mw.items():
        file = {"time_periods": 4, "demand": demand_mw, "reserves": 0}
        units = own_units[name] | idle
        write_json(folder / f"areas/{name}.json", file | {"thermal_generators": units})
    return rehearse(load_study(folder), Setting(negotiator))


def cheap_unit_runs(run: Rehearsal) -> list[int]:
    assert run.result
    on: list[int] = json.loads(run.result.plan_json["a"])["thermal"]["cheap"]["on"]
    return on


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize(("idle_units", "other_trade_mw"), [(0, 0), (8, 0), (8, 5000)])
def test_an_update_starts_a_unit_that_now_fits(
    tmp_path: Path, negotiator: Path, idle_units: int, other_trade_mw: int, change: str
) -> None:
    base = day_ahead(tmp_path, negotiator, idle_units, other_trade_mw)
    assert cheap_unit_runs(base) == [0] * 4
    path, patch = CHANGES[change]
    write_json(tmp_path / "scenarios/later" / path, patch)
    update = rehearse(load_study(tmp_path, "later"), Setting(negotiator, base=base))
    assert cheap_unit_runs(update) == [1] * 4  # which saves about 12,000 of 15,000 a period


def test_a_repeated_run_keeps_a_tiny_studys_flows_and_its_narrow_bound(
    tmp_path: Path, negotiator: Path
) -> None:
    base = day_ahead(tmp_path, negotiator, idle_units=0)
    again = rehearse(load_study(tmp_path), Setting(negotiator, base=base))
    assert base.result
    assert again.result
    assert again.gap_bound is not None
    before, after = (json.loads(run.result.plan_json["a"]) for run in (base, again) if run.result)
    assert after["flows"]["link"] == pytest.approx(before["flows"]["link"], abs=0.5)
    assert again.gap_bound < 600  # a hundredth of the cost
    assert {line.task for line in again.history} <= {"keep", "appraise"}
