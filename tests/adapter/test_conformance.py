import re
from pathlib import Path

import pytest
from tieline.area.engines.own.bid_conformance import BidConformance
from tieline.area.engines.own.conformance import examine
from tieline.area.model.inputs import AreaInputs
from tieline.study import load_study

from tests.adapter.example import EXAMPLE, engines_study, example_study, faults
from tests.adapter.outsiders.study import write_study
from tests.adapter.test_openings import hourly, packed
from tests.cluster.rig import tieline, write_json


@pytest.mark.parametrize("ends", ["ab", "ba"])
@pytest.mark.parametrize("least_mw", [0, 250])
def test_a_model_may_let_supply_exceed_demand(tmp_path, ends, least_mw):
    tie = {"from": ends[0], "to": ends[1], "limit_mw": 60}
    write_json(tmp_path / "grid.json", {"periods": 8, "areas": ["a", "b"], "ties": {"t": tie}})
    costs = " + ".join(f"40 gas_{t}" for t in range(1, 9))
    bounds = "\n".join(f"out_{t} free\n{least_mw} <= gas_{t} <= 300" for t in range(1, 9))
    (areas := tmp_path / "areas").mkdir()
    packed(areas, costs, hourly("gas_{t} - out_{t} >= 100"), bounds)
    assert faults(load_study(tmp_path, only=["a"]), "a") == {}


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
        ("NeverRelaxes", "convexity", "can_relax = False"),
        ("HasNoLicence", "answers", "no licence"),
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
    found = faults(
        load_study(example_study(tmp_path, solver=f"tests.adapter.gallery:{solver}")), "valley"
    )
    assert next(iter(found)) == check, found
    assert words in found[check]


@pytest.mark.parametrize(
    ("engine", "check", "pattern"),
    [
        ("Hangs", "answers", "no answer in 0.2 s"),
        ("GivesUp", "answers", "found no plan"),
        ("NeedsAMinute", "answers", "found no plan"),
        ("WritesWords", "answers", "not a list of numbers"),
        (
            "ExceedsLimits",
            "answers",
            r"cable exceeds its bid's limit by 10.000 MW in open period 4",
        ),
        ("IgnoresBase", "answers", r"cable exceeds its bid's limit by [\d.]+ MW in open period \d"),
        ("WrongSign", "prices", r"on cable in period \d it exports [\d.]+ MW less"),
        ("OnePrice", "steps", r"stays [\d.]+ MW on cable in period \d"),
        ("CapsPrices", "steps", r"stays [\d.]+ MW on cable in period \d"),
        ("BreaksItsOwnRules", "plans", r"[\d.]+ MW outside its range in open period \d"),
        ("CostInCents", "cost", r"differ most on cable in period \d, by [\d.]+ MW"),
        ("FalseBound", "bound", r"is false: a plan of its own is 500.00 below"),
        ("NegatesPrices", "bus prices", r"on cable in period \d is 100.00 away"),
        ("SkipsNarrowSteps", "end prices", r"costs [\d.,]+ less than its prices imply"),
        ("AcceptsAnything", "check", r"cable in period \d is 1 MW higher"),
        ("StartsTheDayAgain", "past", r"supply misses demand by [\d.]+ MW in open period \d"),
    ],
)
def test_a_broken_engine_is_told_the_period_and_size_of_its_fault(
    tmp_path: Path, engine: str, check: str, pattern: str
) -> None:
    study = engines_study(tmp_path, solver=f"tests.adapter.engine_gallery:{engine}")
    found = faults(load_study(study, only=["harbour"]), "harbour")
    assert next(iter(found)) == check, found
    assert re.search(pattern, found[check]), found


@pytest.mark.parametrize("scale", [1e-3, 1e4])
def test_a_sound_solver_passes_in_any_currency(tmp_path: Path, scale: float) -> None:
    gas = {"per_mwh": 55 * scale, "per_hour": 900 * scale}
    assert faults(load_study(example_study(tmp_path, gas=gas)), "valley") == {}


def test_an_engines_decisions_may_be_off_by_a_solvers_tolerance(tmp_path: Path) -> None:
    study = engines_study(tmp_path, solver="tests.adapter.engine_gallery:NearlyWhole")
    assert faults(load_study(study, only=["harbour"]), "harbour") == {}


def test_an_engine_that_rounds_its_exports_is_warned_that_it_has_no_prices(tmp_path: Path) -> None:
    study = engines_study(tmp_path, solver="tests.adapter.engine_gallery:RoundsItsExports")
    examination = examine(AreaInputs.from_study(load_study(study, only=["harbour"]), "harbour"))
    assert all(finding.passed for finding in examination.findings())
    assert "its end prices will be unknown" in next(examination.warnings())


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


@pytest.mark.parametrize(
    ("fields", "words"),
    [
        ({"gap": 0.05}, "It gives no bound"),
        ({"gap": 0.5, "bound": True}, "from the optimum"),
        ({"gap": 0, "bound": True}, ""),
    ],
)
def test_an_engine_that_may_be_too_poor_for_a_run_is_not_passed_in_silence(
    fields: dict[str, object], words: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    write_study(tmp_path, ["class"] * 2, 39, units=5, periods=4, **fields)  # type: ignore[arg-type]
    monkeypatch.setattr("random.randrange", lambda _: 0)
    # HiGHS is slow to prove one call, which a busy machine would stop at a wide gap.
    monkeypatch.setattr(BidConformance, "_limit_s", 600)
    examination = examine(AreaInputs.from_study(load_study(tmp_path), "class-0"))
    list(examination.findings())
    assert [words in warning for warning in examination.warnings()] == [True] * bool(words)
    monkeypatch.setattr(examination, "seconds", lambda: {"whole": 40})
    assert "does not fit a deadline" in list(examination.warnings())[-1]
