"""The suite's verdicts, and one small pass through it."""

import json
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest
from tieline.generate import Settings, generate
from tieline.study import load_study

from bench.rehearsal import OUT_OF_PROCESSOR_TIME, REPOSITORY, Setting, build_negotiator, rehearse
from bench.suite.best_known import improved
from bench.suite.cases import study_key
from bench.suite.report import judge

GOOD = {"row": "scarce", "scenario": "", "study": "key", "fewest_units": 300, "faults": []}
RAN = GOOD | {"reason": None, "seconds": 810, "cost": 1000.9, "gap_bound": 2}
REFUSED = {"reason": "deadline", "cost": None, "gap_bound": None}


@pytest.mark.parametrize(
    ("changes", "miss"),
    [
        ({}, None),
        ({"cost": 1001.1}, "dear"),
        ({"cost": 1004.9, "gap_bound": 6, "fewest_units": 99}, None),
        ({"cost": 1005.1, "gap_bound": 6, "fewest_units": 99}, "dear"),
        ({"seconds": 811}, "late"),
        (REFUSED, "refused"),
        (REFUSED | {"row": "shortage"}, None),
        (REFUSED | {"row": "shortage", "reason": OUT_OF_PROCESSOR_TIME}, "given up"),
        ({"gap_bound": 0.8}, "false bound"),
        ({"faults": ["a ramp"]}, "invalid"),
        ({"scenario": "update", "fresh": {"cost": 999.0}}, "dear"),
    ],
    ids=str,
)
def test_misses(changes: dict[str, Any], miss: str | None) -> None:
    assert judge(RAN | changes, {"key": {"cost": 1000, "bound": 999}})["miss"] == miss


def test_a_cheaper_schedule_removes_a_false_bound() -> None:
    table = {"key": {"cost": 1000.0, "bound": 999.0}}
    assert improved(table, [("key", {"cost": 998, "bound": 990})]) == {
        "key": {"cost": 998, "bound": 990}
    }


def test_a_study_is_known_by_its_contents(tmp_path: Path) -> None:
    def key(**changes: Any) -> str:
        generate(tmp_path, Settings(2, (3, 3), periods=2, **changes))
        return study_key(tmp_path)

    assert key() == key(updates=1) != key(money_scale=2)


def test_a_hopeless_rehearsal_is_given_up(tmp_path: Path) -> None:
    generate(tmp_path, Settings(2, (3, 3), periods=2))
    setting = Setting(build_negotiator(tmp_path), processor_limit_s=0)
    assert rehearse(load_study(tmp_path), setting).reason == OUT_OF_PROCESSOR_TIME


def test_the_suite_saves_checked_runs_and_compares_them(tmp_path: Path) -> None:
    def bench(*words: object) -> subprocess.CompletedProcess[str]:
        command = [sys.executable, "-m", "bench", *map(str, words)]
        return subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True)

    saved = tmp_path / "saved.json"
    done = bench("suite", "updates", "--count=1", "--updates=1", "--checker=false", "--out", saved)
    assert done.returncode == 1, done.stderr
    cold, _, update = json.loads(saved.read_text())["runs"]
    assert cold["faults"] == ["the second checker: "]
    assert 0 < update["fresh"]["bound"] <= update["cost"] < cold["cost"]
    assert update["moved_mwh"] >= 0
    (tmp_path / "copy.json").write_text(saved.read_text())
    assert bench("report", saved, tmp_path / "copy.json").stdout.count("3 invalid") == 2
