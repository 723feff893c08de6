"""Bad input gets exit status 2 and a message that names the file and field, and makes nothing."""

import json
from collections.abc import Callable
from pathlib import Path

import pytest

from tests.cluster.rig import NORTH, tieline, tiny_study

AREA = f"areas/{NORTH}.json"


def changed(**fields: object) -> Callable[[str], str]:
    return lambda text: json.dumps(json.loads(text) | fields)


DAMAGE: dict[str, tuple[str, Callable[[str], str], str]] = {
    "malformed": ("grid.json", lambda _: "periods = 8", "JSON"),
    "truncated": (AREA, lambda text: text[: len(text) // 2], "JSON"),
    "inconsistent": (AREA, changed(time_periods=9), "time_periods"),
    "unknown-area": ("grid.json", changed(areas=[NORTH]), "ties"),
    "non-finite": (AREA, changed(demand=[float("nan")] * 8), "demand"),
}


@pytest.mark.parametrize("kind", DAMAGE)
def test_a_damaged_study_makes_no_cluster(tmp_path: Path, kind: str) -> None:
    study, (file, damage, field) = tiny_study(tmp_path / "study", 1), DAMAGE[kind]
    (study / file).write_text(damage((study / file).read_text()))
    tieline("up", study, "--dir", tmp_path / "cluster").assert_bad_input(file, field)
    assert not (tmp_path / "cluster").exists()


@pytest.mark.parametrize(
    ("command", "named"),
    [
        ("up {study} --dir {new} --replicas 2", "--replicas"),
        ("up {study} --dir {new} --solve-floor atlantis=2", "atlantis"),
        ("up {study} --dir {new} --bids-only atlantis", "atlantis"),
        ("up {study} --dir {new} --solver no.such:Solver", "--solver"),
        ("up {new} --dir {new}", "grid.json"),
        ("run --dir {new} --deadline 1m", "--dir"),
        ("run --dir {new} --deadline soon", "--deadline"),
        ("run --dir {new}", "--deadline"),
        ("generate {new} --generators 9:3", "--generators"),
        ("check {study} {new}", "schedule.json"),
        ("worker {study}/grid.json", "grid.json"),
    ],
)
def test_a_bad_command_makes_nothing(tmp_path: Path, command: str, named: str) -> None:
    study, new = tiny_study(tmp_path / "study", 1), tmp_path / "new"
    words = (word.format(study=study, new=new) for word in command.split())
    tieline(*words).assert_bad_input(named)
    assert not new.exists()
