"""A day of RTS-GMLC beside real operation, in which the units keep departing from their plans.

Before each hourly run, every operator sends a table of all its units. A share of them have tripped,
started or moved. Each version is then checked as a study of its open periods, whose initial
conditions are that table. So nothing that places a measurement takes part in the verdict.
"""

import argparse
import json
import subprocess
import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path
from random import Random
from statistics import median
from typing import Any, NamedTuple

from tieline.operations.programs import program
from tieline.reference.audit import audit
from tieline.study import load_study, read_result
from tieline.study.documents import write_json
from tieline.study.times import time_text

from bench.days.world import Document, cut
from bench.main_job import INVALID, objections, workspace

START, HOUR, PERIODS = datetime(2090, 7, 6, tzinfo=UTC), timedelta(hours=1), 48


class State(NamedTuple):
    on: bool
    periods: int  # for how long it has been on, or off
    mw: float


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--date", default="2020-07-06", help="one of the twelve in pglib-uc")
    parser.add_argument("--slots", type=int, default=24, help="hourly runs after the first")
    parser.add_argument("--share", type=float, default=0.1, help="of the units that depart")
    parser.add_argument("--reactances", action="store_true", help="schedule physical flows")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--deadline", default="900s")
    parser.add_argument("--improve-for", default="0s")
    parser.add_argument("--shedding-price", type=float, help="lets areas fall short")
    parser.add_argument("--checker", help="a second checker, called with a study and a result")


def main(arguments: argparse.Namespace) -> int:
    with workspace() as scratch:
        study, cluster = scratch / "study", scratch / "cluster"
        files = _write_study(study, arguments)
        try:
            _tieline("up", study, "--dir", cluster, "--replicas", arguments.replicas)
            return _play(scratch, files, arguments)
        finally:
            _tieline("down", "--dir", cluster)


def _tieline(*words: object) -> str:
    command = [str(word) for word in (program("tieline"), *words)]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    if done.returncode not in (0, 3):
        sys.exit(f"tieline {words[0]} exited with {done.returncode}: {done.stderr}")
    return done.stdout


def _write_study(study: Path, arguments: argparse.Namespace) -> dict[str, Document]:
    ties = "--reactances" if arguments.reactances else "--no-reactances"
    _tieline("import-rts-gmlc", study, "--date", arguments.date, ties)
    files = {}
    for path in [study / "grid.json", *sorted(study.glob("areas/*.json"))]:
        file = json.loads(path.read_bytes()) | {"start": time_text(START)}
        if (price := arguments.shedding_price) and path.name != "grid.json":
            file |= {"shedding_price": price, "reserve_shortfall_price": price / 10}
        write_json(path, file)
        files[str(path.relative_to(study))] = file
    return files


def _play(scratch: Path, files: dict[str, Document], arguments: argparse.Namespace) -> int:
    rng, cluster, result = Random(arguments.seed), scratch / "cluster", scratch / "result"
    units = {Path(p).stem: f["thermal_generators"] for p, f in files.items() if p != "grid.json"}
    states = {
        area: {name: _stated(unit) for name, unit in own.items()} for area, own in units.items()
    }
    seconds, misses = [], 0
    for slot in range(arguments.slots + 1):
        for area in units if slot else ():
            plan = json.loads((result / f"dispatch/{area}.json").read_bytes())["thermal"]
            departing = rng.sample(sorted(units[area]), round(arguments.share * len(units[area])))
            for name, unit in units[area].items():
                planned = bool(plan[name]["on"][slot - 1]), plan[name]["mw"][slot - 1]
                on, mw = _departed(unit, *planned, rng) if name in departing else planned
                was = states[area][name]
                states[area][name] = State(on, was.periods + 1 if on == was.on else 1, mw)
            (table := scratch / "units.csv").write_text(_table(states[area], slot))
            _tieline("revise", table, "--dir", cluster, "--area", area, "--decimal", "point")
        options = "--deadline", arguments.deadline, "--improve-for", arguments.improve_for, "--json"
        report = json.loads(
            _tieline("run", "--dir", cluster, "--from-period", slot, "--out", result, *options)
        )
        faults = [report["reason"]] if report["reason"] else []
        faults = faults or _faults(scratch, files, states, slot, arguments.checker)
        seconds.append(report["seconds"])
        misses += bool(faults)
        outcome = "; ".join(faults[:3]) or "valid"
        print(f"{slot:2} {report['outcome']:<9} {seconds[-1]:5.1f} s  {outcome}", flush=True)
    print(
        f"{len(seconds) - misses} of {len(seconds)} runs committed a valid version. "
        f"The median took {median(seconds):.1f} s, and the slowest {max(seconds):.1f} s."
    )
    return INVALID * bool(misses)


def _stated(unit: Document) -> State:
    on = bool(unit["unit_on_t0"])
    return State(on, unit["time_up_t0" if on else "time_down_t0"], unit["power_output_t0"])


def _departed(unit: Document, on: bool, mw: float, rng: Random) -> tuple[bool, float]:
    """One that was to be off has started. One that was to run has tripped, or gives any output."""
    low, high = unit["power_output_minimum"], unit["power_output_maximum"]
    if not on:
        return True, low
    return (False, 0.0) if rng.random() < 0.25 else (True, round(rng.uniform(low, high), 2))


def _table(states: dict[str, State], slot: int) -> str:
    at = START + slot * HOUR
    rows = (
        f"{name},{time_text(at)},{int(on)},{mw:.7f},{time_text(at - periods * HOUR)}"
        for name, (on, periods, mw) in states.items()
    )
    return "\n".join(["unit,at,on,mw,since", *rows])


def _faults(
    scratch: Path,
    files: dict[str, Document],
    states: dict[str, dict[str, State]],
    slot: int,
    checker: str | None,
) -> list[str]:
    """Those of the latest version's open periods, as a study and a result without times."""
    study, result, whole = scratch / "open-study", scratch / "open-result", scratch / "result"

    def opened(document: Document, *dropped: str) -> Any:
        kept = {key: value for key, value in document.items() if key not in ("start", *dropped)}
        return cut(kept, slot, PERIODS - slot)

    schedule = json.loads((whole / "schedule.json").read_bytes())
    write_json(
        result / "schedule.json", opened({key: schedule[key] for key in ("version", "flows")})
    )
    grid = opened(files["grid.json"])
    for name, tie in grid["ties"].items() if slot else ():
        tie["flow_t0_mw"] = schedule["flows"][name][slot - 1]
    write_json(study / "grid.json", grid)
    for area, own in states.items():
        plan = json.loads((whole / f"dispatch/{area}.json").read_bytes())
        write_json(result / f"dispatch/{area}.json", opened(plan, "initial"))
        file = opened(files[f"areas/{area}.json"])
        for name, (on, periods, mw) in own.items():
            unit = file["thermal_generators"][name]
            unit |= {"unit_on_t0": int(on), "power_output_t0": mw}
            unit |= {"time_up_t0": periods * on, "time_down_t0": periods * (not on)}
            unit["must_run"] *= on or periods >= unit["time_down_minimum"]  # It first rests.
        for name, store in file.get("storage", {}).items() if slot else ():
            levels_mwh = plan["storage"][name]["level_mwh"]
            least_mwh = min(store.get("final_mwh", store["initial_mwh"]), max(levels_mwh[-1], 0))
            store |= {"initial_mwh": max(levels_mwh[slot - 1], 0), "final_mwh": least_mwh}
        write_json(study / f"areas/{area}.json", file)
    faults = [str(fault) for fault in audit(load_study(study), read_result(result)).violations]
    return faults + objections(checker, study, result)
