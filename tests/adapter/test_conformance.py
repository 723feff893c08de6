from pathlib import Path

import pytest
from tieline.area.engines.own.conformance import Conformance
from tieline.area.model.inputs import AreaInputs
from tieline.study import load_study

from tests.adapter.example import EXAMPLE, example_study
from tests.cluster.rig import tieline


def faults(study: Path) -> dict[str, str]:
    findings = Conformance(AreaInputs.from_study(load_study(study), "valley")).findings()
    return {finding.check: finding.fault for finding in findings if finding.passed is False}


@pytest.mark.parametrize(
    ("solver", "check", "words"),
    [
        ("Crashes", "answers", "no licence"),
        ("GivesUp", "answers", "returned None"),
        ("DropsAPeriod", "answers", "each of the 8 open periods"),
        ("ExceedsLimits", "answers", "tie pass exceeds its limit by 8.000 MW"),
        ("IgnoresRamps", "answers", "tie tunnel exceeds its ramp"),
        ("WrongSign", "prices", "sign is wrong"),
        ("IgnoresPrices", "prices", "the same at any price"),
        ("IgnoresPenalty", "penalty", "ignores the penalty:"),
        ("IgnoresNetPenalty", "penalty", "on net export"),
        ("IgnoresFixings", "decisions", "not what `fixed` says"),
        ("NeverWhole", "decisions", "`whole` asks for 0 or 1"),
        ("HidesAnInteger", "convexity", "Name every integer"),
        ("KeepsOldFixings", "memory", "still in the model"),
        ("FalseGap", "gap", "gap is false"),
        ("BreaksItsOwnRules", "plans", "gas plant is outside its range"),
        ("CostInCents", "cost", "that `cost` puts at"),
        ("AcceptsAnything", "check", "accepts a plan"),
        ("RefillsTheLake", "past", "area.past"),
        ("StartsTheDayAgain", "past", "supply misses demand"),
    ],
)
def test_a_broken_solver_is_told_what_is_wrong(
    tmp_path: Path, solver: str, check: str, words: str
) -> None:
    found = faults(example_study(tmp_path, solver=f"tests.adapter.gallery:{solver}"))
    assert next(iter(found)) == check, found
    assert words in found[check]


@pytest.mark.parametrize("scale", [1e-3, 1e4])
def test_a_sound_solver_passes_in_any_currency(tmp_path: Path, scale: float) -> None:
    gas = {"per_mwh": 55 * scale, "per_hour": 900 * scale}
    assert faults(example_study(tmp_path, gas=gas)) == {}


def test_the_command_needs_no_other_areas_file(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("PYTHONPATH", f"{EXAMPLE}:{EXAMPLE.parents[1]}")
    (example_study(tmp_path) / "areas" / "town.json").unlink()
    assert tieline("conform", tmp_path, "valley", "--json").json()["conforms"]

    example_study(tmp_path, solver="tests.adapter.gallery:WrongSign")
    done = tieline("conform", tmp_path, "valley")
    assert done.status == 1
    assert "WRONG  It exports when that pays" in done.stdout
    tieline("conform", tmp_path, "town").assert_bad_input("town.json", "solver")
