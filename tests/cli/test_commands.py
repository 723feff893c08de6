"""What holds for every command, present and future."""

import subprocess
import sys
from pathlib import Path

import pytest
from tieline.cli.app import app
from tieline.operations.party.party import Party
from typer.main import get_command
from typer.testing import CliRunner

from docs.site.reference.commands import walk
from tests.cluster.rig import BASIN, NORTH, tieline, tiny_study

COMMANDS = dict(walk(get_command(app)))


@pytest.mark.parametrize("name", COMMANDS)
def test_a_command_explains_itself_and_speaks_json(name: str) -> None:
    command = COMMANDS[name]
    assert len((command.help or "").split()) >= 3
    assert [parameter.name for parameter in command.params if not parameter.help] == []
    shown = CliRunner().invoke(app, [*name.split(), "--help"])
    assert shown.exit_code == 0
    assert any("--json" in parameter.opts for parameter in command.params)


@pytest.mark.parametrize(
    ("modules", "unwanted"),
    [
        ("tieline.cli.app, tieline.api", {"pandas", "matplotlib", "numpy", "pydantic"}),
        ("tieline.area.worker.loop, tieline.area.tasks.responder", {"pandas", "matplotlib"}),
    ],
)
def test_a_start_imports_nothing_slow_that_it_can_do_without(
    modules: str, unwanted: set[str]
) -> None:
    script = f"import sys, {modules}; print(*sys.modules)"
    imported = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert unwanted & set(imported) == set()


def test_an_operator_validates_its_own_files_alone(tmp_path: Path) -> None:
    study = tiny_study(tmp_path, seed=1)
    (study / f"areas/{BASIN}.json").unlink()
    assert tieline("validate", study, "--area", NORTH, "--json").json()["valid"]
    assert f"{BASIN}.json" in tieline("validate", study, "--json").json(2)["error"]
    tieline("validate", study, "--area", "nowhere").assert_bad_input("grid.json", "nowhere")


def test_a_relaxation_has_no_result_to_write(tmp_path: Path) -> None:
    study = tiny_study(tmp_path / "study", seed=1)
    relax = "central", study, "--relax"
    tieline(*relax, "--out", tmp_path / "result").assert_bad_input("--out", "--relax")
    assert tieline(*relax, "--json").json()["bound"] > 0


@pytest.mark.parametrize("command", ["follow", "cancel", "trace", "timetable --date"])
def test_an_argument_that_is_not_utf8_is_bad_input(tmp_path: Path, command: str) -> None:
    Party.found(tmp_path, None, ["127.0.0.1:1"])
    done = tieline(*command.split(), "Z\udcfcrich", "--dir", tmp_path)
    done.assert_bad_input("rich", "is not UTF-8")
