"""The worked examples of a Python class, an external program and an LP file, in one cluster."""

import json
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.adapter.example import ENGINES, engines_study
from tests.adapter.test_program import DAEMON, nothing_is_left
from tests.cluster.rig import Rig, tieline, write_json
from tests.docs.markdown import ROOT
from tests.waiting import eventually

pytestmark = pytest.mark.xdist_group("three-ways")


@pytest.fixture(scope="module")
def engine(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    """A script that runs the example's program, after whatever a test puts in the file `first`."""
    folder = tmp_path_factory.mktemp("quarry")
    build = ["go", "build", "-buildvcs=false", "-o", folder / "quarry", ENGINES / "quarry"]
    subprocess.run(list(map(str, build)), cwd=ROOT, check=True)
    (folder / "first").touch()
    (folder / "engine").write_text(f'#!/bin/sh\ncd {folder}; . ./first; exec ./quarry "$@"')
    (folder / "engine").chmod(0o700)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(ENGINES))
        yield folder / "engine"


@pytest.fixture(scope="module")
def rig(engine: Path) -> Iterator[Rig]:
    rig = Rig(engine.parent, 1, "--replicas", 1, "--engine", f"quarry={engine}")
    rig.study = engines_study(engine.with_name("example"))
    cold = {"demand_mw": [30, 30, 60, 80, 100, 110, 90, 60]}
    write_json(rig.study / "scenarios/cold/areas/quarry.json", cold)
    with rig.running():
        yield rig


def test_the_guide_shows_the_examples() -> None:
    guide = (ROOT / "docs" / "solvers.md").read_text()
    assert "(../examples/engines/harbour.py)" in guide
    for name in ("areas/harbour.json", "areas/quarry.json", "areas/valley.json"):
        assert (ENGINES / name).read_text() in guide


@pytest.mark.parametrize("area", ["harbour", "quarry", "valley"])
def test_each_conforms(engine: Path, area: str) -> None:
    done = tieline("conform", ENGINES, area, "--engine", f"quarry={engine}")
    assert done.status == 0, done.stdout + done.stderr


def test_a_program_that_is_missing_is_bad_input(engine: Path, tmp_path: Path) -> None:
    up = "up", ENGINES, "--dir", tmp_path / "cluster"
    tieline(*up).assert_bad_input("quarry.json", "--engine quarry=COMMAND")
    tieline(*up, "--engine", "quarry=nowhere").assert_bad_input("'nowhere' is not a program")
    assert not (tmp_path / "cluster").exists()


def test_a_day_of_runs(rig: Rig, engine: Path) -> None:
    def checked(*options: object, base: Path | None = None) -> Path:
        run = rig.run("--out", out := rig.new_result(), *options).json()
        assert run["gap_bound"] is None  # the quarry's engine proves nothing
        wanted = [option for option in options if option != "--what-if"]
        wanted += ["--engine", f"quarry={engine}", *(["--base", base] if base else [])]
        end_prices = rig.assert_right_prices(out, *wanted)
        for area, unit, cost in (("harbour", "gas", 50), ("quarry", "diesel", 70)):
            plant = json.loads((rig.study / f"areas/{area}.json").read_bytes())[unit]
            plan = json.loads((out / f"dispatch/{area}.json").read_bytes())
            ties = json.loads((rig.study / "grid.json").read_bytes())["ties"]
            tie = next(iter(plan["flows"]))
            prices = end_prices[tie]["from" if ties[tie]["from"] == area else "to"]
            for mw, price in zip(plan["series"]["mw"], prices, strict=True):
                assert mw == 0 or mw <= plant["min_mw"] + 1 or price >= 0.98 * cost
                assert mw == 0 or mw >= plant["max_mw"] - 1 or price <= 1.02 * cost
        return out

    day_ahead = checked()
    checked("--scenario", "cold", "--what-if")
    model = rig.study / "areas" / "valley.lp"
    model.write_text(model.read_text().replace("ridge_6 = 130", "ridge_6 = 170"))
    assert rig("load").status == 0
    intraday = checked("--scenario", "cold", "--from-period", 4, base=day_ahead)
    lake_mwh = [
        json.loads((out / "dispatch/valley.json").read_bytes())["series"]["lake_{t}"][:4]
        for out in (day_ahead, intraday)
    ]
    assert lake_mwh[0] == lake_mwh[1]


def test_each_is_explained_as_far_as_its_model_allows(rig: Rig) -> None:
    rig.run().json()
    for area in ("harbour", "quarry", "valley"):
        found = rig("explain", "--area", area, "--period", 5, "--json").json()
        assert (found["price"], found["bus_prices"], found["marginal"]) == (None, {}, [])
        balances = [abs(b["shadow_price"]) for b in found["binding"] if b["kind"] == "equation"]
        for tie in found["ties"]:
            assert (pytest.approx(tie["price"], rel=0.01) in balances) == (area == "valley")
    for area in ("harbour", "quarry", "valley"):
        assert rig("report", "--area", area).status == 0


def test_a_failing_program_is_reported_to_its_own_operator_alone(rig: Rig, engine: Path) -> None:
    first, what_if = engine.with_name("first"), ("--what-if", "--scenario", "cold")
    try:
        first.write_text("echo the secret crusher has tripped; exit 3")
        assert "secret crusher" in (refused := rig.run(*what_if)).stdout + refused.stderr
        dispatcher = rig.folder / "credentials" / "coordination"
        refused = tieline("run", "--dir", dispatcher, "--deadline", 300, "--json", *what_if)
        assert "quarry keeps failing" in refused.json(3)["reason"]
        assert "secret" not in refused.stdout + refused.stderr
        assert "secret" not in Path(rig.nodes()["coordinator-0"]["log"]).read_text()

        first.write_text(DAEMON + "sleep 600")
        hung = rig.start_run(*what_if, "--key", "hung")
        eventually(engine.with_name("noted").exists)
        assert rig("cancel", rig.under_way("hung").id).status == 0
        assert hung.wait().status == 3
        eventually(lambda: nothing_is_left(engine.parent))
    finally:
        first.write_text("")
