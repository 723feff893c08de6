"""Has another build write a local cluster's folder, and packs it as a fixture.

    OTHER/.venv/bin/python tests/upgrade/make_fixture.py tests/upgrade/fixtures/NAME.tar.xz

OTHER is an installed checkout of that build. Add a fixture whenever the stored format changes.
Never make one again with a later build: its worth is that the earlier one wrote it.

    study/             the study
    cluster/           the stopped cluster: three areas, three replicas a group, two versions kept
    backups/early/     each group's backup after version 3
    backups/latest/    the same after the last version
    results/N/         version N, as that build gave it
    answers.json       what else it said just before it was stopped
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import time
from pathlib import Path
from typing import Any

PROGRAMS = Path(sys.executable).parent
# A store records where its files were loaded from, so this is the same on every machine.
FOLDER = Path("/tmp/tieline-fixture")
AREAS = {"north": 20.0, "south": 45.0, "east": 30.0}  # the cheapest MWh
START, ROLLED = "2020-03-01T00:00:00Z", "2020-03-01T02:00:00Z"
HORIZON, FORECAST, VERSIONS, KEPT = 6, 12, 7, 2

# Certificates last for ten years, and these must be good whatever a test's clock says.
UP_FOR_CENTURIES = """
import sys
from datetime import timedelta
from importlib import import_module
from importlib.util import find_spec
from tieline.cli import main

package = "tieline.operations" if find_spec("tieline.operations") else "tieline"
authority = import_module(package + ".party.authority")
authority._AUTHORITY_DAYS, authority._CLOCK_SLACK = 80_000, timedelta(days=10_000)
import_module(package + ".cluster.founding")._DAYS = 75_000
sys.exit(main())
"""


def write(path: Path, document: object) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(json.dumps(document, indent=1))
    return path


def unit(price: float, *, on: bool) -> dict[str, Any]:
    curve = [{"mw": mw, "cost": price * mw + mw * mw / 20} for mw in range(10, 211, 25)]
    ramps = {f"ramp_{kind}_limit": 120 for kind in ("up", "down", "startup", "shutdown")}
    return ramps | {
        "must_run": 0,
        "power_output_minimum": 10,
        "power_output_maximum": 210,
        "time_up_minimum": 2,
        "time_down_minimum": 2,
        "unit_on_t0": int(on),
        "power_output_t0": 100 * on,
        "time_up_t0": 5 * on,
        "time_down_t0": 5 * (not on),
        "startup": [{"lag": 2, "cost": 50}],
        "piecewise_production": curve,
    }


def write_study(folder: Path) -> None:
    """The tie from north to south climbs at its ramp, so a run shows where that ramp began."""
    ties = {
        "north-south": {"limit_mw": 120, "ramp_mw": 10, "flow_t0_mw": 5},
        "north-east": {"limit_mw": 40},
        "east-south": {"limit_mw": 30},
    }
    grid = {"periods": HORIZON, "period_minutes": 60, "start": START, "areas": list(AREAS)}
    grid["ties"] = {
        name: dict(zip(("from", "to"), name.split("-"), strict=True)) | tie
        for name, tie in ties.items()
    }
    write(folder / "grid.json", grid)
    for area, price in AREAS.items():
        units = {f"unit-{k}": unit(price + 6 * k, on=k < 2) for k in range(3)}
        series = {"demand": [190 + 4 * k for k in range(FORECAST)], "reserves": [5] * FORECAST}
        file = {"start": START, "time_periods": FORECAST, "thermal_generators": units}
        write(folder / f"areas/{area}.json", file | series)
    narrow = {"limit_mw": 15, "reverse_limit_mw": 15}
    write(folder / "scenarios/storm/grid.json", {"ties": {"north-east": narrow}})
    write(folder / "scenarios/storm/areas/south.json", {"demand": [230] * FORECAST})


def tieline(*words: object) -> str:
    command = [str(word) for word in (PROGRAMS / "tieline", *words, "--dir", "cluster")]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def run(key: str, *options: object) -> None:
    print(tieline("run", "--deadline", "10m", "--key", key, *options))


def found() -> None:
    up = [sys.executable, "-c", UP_FOR_CENTURIES, "up", "study", "--dir", "cluster"]
    subprocess.run(up, check=True)
    tieline("down")
    for path in Path("cluster/nodes").glob("*/node.json"):
        if "role" in (node := json.loads(path.read_bytes())):  # a replica
            shared = f"archive/areas/{node['area']}" if node.get("area") else "archive/coordination"
            Path("cluster", shared).mkdir(mode=0o700, parents=True, exist_ok=True)
            node["archive"] = {"dir": f"../../{shared}", "keep": KEPT}
            write(path, node)
    tieline("up", "study")


def back_up(name: str, latest: int) -> None:
    last_archived = f"cluster/archive/**/version/{latest - KEPT:012}.gz"
    while len(list(Path().glob(last_archived))) <= len(AREAS):
        time.sleep(0.5)
    time.sleep(1)  # A version leaves the store just after its file is written.
    Path("backups", name).mkdir(parents=True)
    for group in ("coordinator", *(f"{area}-gateway" for area in AREAS)):
        words = ["backup", f"cluster/nodes/{group}-0/node.json", f"backups/{name}/{group}"]
        subprocess.run([PROGRAMS / "tielined", *words], check=True)


def play() -> None:
    run("day-ahead")
    run("intraday", "--from-period", 1)
    run("what-if", "--what-if", "--scenario", "storm", "--out", "results/what-if")
    run("storm", "--from-period", 1, "--scenario", "storm")
    back_up("early", 3)
    tieline("revise", write(Path("patch"), {"reserves": [9] * FORECAST}), "--patch", "--area=east")
    span = ("--from", "2020-03-01T06:00:00Z", "--until", "2020-03-01T07:00:00Z")
    tieline("outage", "unit-1", "--area", "south", *span)
    if "a tie" in tieline("outage", "--help"):
        tieline("outage", "east-south", *span)
        tieline("outage", "north-east", "--from", "2199-01-01T00:00Z", "--until=2199-01-02T00:00Z")
    run("roll", "--start", ROLLED, "--from-period", 0)
    run("again", "--from-period", 0)
    run("second-intraday", "--from-period", 1)
    run("third-intraday", "--from-period", 2)
    back_up("latest", VERSIONS)


def record() -> None:
    for version in range(1, VERSIONS + 1):
        tieline("schedule", "--version", version, "--out", f"results/{version}")
    answers = {
        "runs": json.loads(tieline("runs", "--json")),
        "outages": json.loads(tieline("outage", "--area", "south", "--json")),
    }
    write(Path("answers.json"), answers)


def leave_a_run_open() -> None:
    nodes = json.loads(Path("cluster/cluster.json").read_bytes())["nodes"]
    os.kill(next(n["pid"] for n in nodes if n["name"] == "east-worker-0"), signal.SIGKILL)
    options = ["--dir=cluster", "--deadline=10m", "--key=open", "--from-period=2"]
    with subprocess.Popen([PROGRAMS / "tieline", "run", *options]) as follower:
        time.sleep(5)
        if follower.poll() is not None:
            sys.exit("the run is not open")
        follower.kill()


def pack(fixture: Path) -> None:
    settings = json.loads(Path("cluster/settings.json").read_bytes())
    settings["up"]["study"] = "study"  # The test puts its own path here.
    write(Path("cluster/settings.json"), settings)
    shutil.rmtree("cluster/beacons", ignore_errors=True)
    for pattern in ("patch", "cluster/cluster.json", "**/node.log", "**/wal/*.tmp"):
        for path in Path().glob(pattern):
            path.unlink()
    for path in Path().rglob("*"):
        if path.is_file() and bytes(PROGRAMS.parents[1]) in path.read_bytes():
            sys.exit(f"{path} has a path of this machine")

    def anonymous(entry: tarfile.TarInfo) -> tarfile.TarInfo:
        return entry.replace(uid=0, gid=0, uname="", gname="", deep=False)

    with tarfile.open(fixture, "w:xz", preset=9) as packed:
        for path in sorted(Path().iterdir()):
            packed.add(path, filter=anonymous)


def main(fixture: Path) -> None:
    FOLDER.mkdir()
    try:
        os.chdir(FOLDER)
        write_study(Path("study"))
        try:
            found()
            play()
            record()
            leave_a_run_open()
        finally:
            tieline("down")
        pack(fixture)
    finally:
        shutil.rmtree(FOLDER)


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve())
