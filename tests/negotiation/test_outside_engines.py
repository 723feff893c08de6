"""Engines that conform, but offer as little as the interface allows, take part in runs."""

from pathlib import Path

import pytest
from tieline.cli.options import programs
from tieline.reference.audit import audit
from tieline.study import load_study

from bench.rehearsal import Setting, rehearse
from tests.adapter.example import faults
from tests.adapter.outsiders.study import PROGRAM, write_study

pytestmark = pytest.mark.usefixtures("named_engines")


def test_three_poor_engines_conform_and_agree(negotiator: Path, tmp_path: Path) -> None:
    bound = write_study(tmp_path, ["program", "class", "file"], 1, units=5, periods=4, tries=30)
    study = load_study(tmp_path).with_programs(programs([f"program-0={PROGRAM}"], "60s"))
    assert not any(faults(study, area) for area in study.areas)
    run = rehearse(study, Setting(negotiator, improve_for_s=0))
    assert run.result, run.reason
    verdict = audit(study, run.result)
    assert verdict.valid
    assert verdict.cost == pytest.approx(bound, rel=0.1)  # The engines are poor, and random.


def test_an_engine_that_gives_up_once_is_asked_again(negotiator: Path, tmp_path: Path) -> None:
    solver = "tests.adapter.outsiders.loose_milp:GivesUpOnce"
    write_study(tmp_path, ["class", "class"], 1, units=5, periods=4, solver=solver)
    run = rehearse(load_study(tmp_path), Setting(negotiator, improve_for_s=0))
    assert run.result, run.reason
