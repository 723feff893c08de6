"""Rehearses a study whose areas all have a third party's engine, with and without twins."""

import argparse
import json
import shlex
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from highspy import Highs
from tieline.cli.options import programs
from tieline.generate import Networks, Settings, generate
from tieline.reference.audit import audit
from tieline.study import Study, load_study
from tieline.study.documents import write_json
from tieline.study.twin_file import RELAXATION

from bench.main_job import INVALID, workspace
from bench.rehearsal import REPOSITORY, Setting, build_negotiator, rehearse

EGRET = shlex.join([sys.executable, str(REPOSITORY / "examples/egret/egret_engine.py")])
FILE, NONE = "file", "none"
# What an MPS model has and its twin's file lacks: the cheapest fifth of the units share fuel for
# this much of their capacity, and this share of all units must run, for inertia.
FUEL_SHARE, RUNNING_SHARE = 0.85, 0.5


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("engine", choices=("egret", "mps"))
    parser.add_argument("--twin", action="append", choices=(RELAXATION, FILE, NONE))
    parser.add_argument("--areas", type=int, default=3)
    parser.add_argument("--units", type=int, default=100, help="in each area")
    parser.add_argument("--periods", type=int, default=24)
    parser.add_argument("--seed", type=int, default=20_000)
    parser.add_argument("--solve-floor", type=float, default=40, metavar="SECONDS")


def main(arguments: argparse.Namespace) -> int:
    units, status = (arguments.units, arguments.units), 0
    settings = Settings(
        arguments.areas,
        units,
        periods=arguments.periods,
        seed=arguments.seed,
        networks=Networks.NONE,
    )
    with workspace() as scratch:
        setting = Setting(build_negotiator(scratch), floor=lambda *_: arguments.solve_floor)
        for twin in arguments.twin or (RELAXATION, FILE, NONE):
            study = write_study(scratch / twin, settings, arguments.engine, twin)
            run = rehearse(study, setting)
            line = f"{twin:<11}{run.seconds:4.0f} s, {max(run.solves.values()):2} calls, "
            if not run.result:
                print(f"{line}refused: {run.reason}", flush=True)
                continue
            verdict = audit(study, run.result)
            cost, status = verdict.cost or 0, status or (0 if verdict.valid else INVALID)
            gap = "none" if run.gap_bound is None else f"{run.gap_bound / cost:.3%}"
            print(f"{line}valid {verdict.valid}, cost {cost:.0f}, proven gap {gap}", flush=True)
    return status


def write_study(folder: Path, settings: Settings, engine: str, twin: str) -> Study:
    generate(folder, settings)
    grid = load_study(folder).grid
    for area in grid.areas:
        path = folder / "areas" / f"{area}.json"
        document, twins = json.loads(path.read_bytes()), path.with_suffix(".twin.json")
        if engine == "mps":
            _simplify(document)
        write_json(twins, document)
        if engine == "mps":
            document = _as_mps(document, [tie.name for tie in grid.ties_of(area)], path)
        named = {RELAXATION: {"twin": RELAXATION}, FILE: {"twin": twins.name}, NONE: {}}
        write_json(path, document | named[twin])
    engines = [f"{area}={EGRET}" for area in grid.areas if engine == "egret"]
    return load_study(folder).with_programs(programs(engines, "60s"))


def _simplify(area: dict[str, Any]) -> None:
    """Leave straight cost curves, one start-up cost and the minimum times."""
    area["reserves"] = 0
    for unit in area["thermal_generators"].values():
        curve, most_mw = unit["piecewise_production"], unit["power_output_maximum"]
        unit["piecewise_production"] = [curve[0], *curve[1:][-1:]]
        unit["startup"] = [{"lag": 1, "cost": unit["startup"][0]["cost"]}]
        unit |= {f"ramp_{kind}_limit": most_mw for kind in ("up", "down", "startup", "shutdown")}
        on = unit["unit_on_t0"]
        unit |= {"must_run": 0, "time_up_t0": 999 * on, "time_down_t0": 999 * (1 - on)}


def _as_mps(area: dict[str, Any], ties: list[str], path: Path) -> dict[str, Any]:
    units = sorted(area["thermal_generators"].values(), key=_full_load_price)
    (text := path.with_suffix(".lp")).write_text("\n".join(_model(area, units, len(ties))))
    highs = Highs()  # type: ignore[no-untyped-call]
    highs.silent()
    highs.readModel(str(text))
    highs.writeModel(str(model := path.with_suffix(".mps")))
    text.unlink()
    return {
        "solver": "model-file",
        "model_file": model.name,
        "typical_price": _full_load_price(units[len(units) // 2]),
        "exports": {tie: f"export{n}x_{{t}}" for n, tie in enumerate(ties)},
        "single_bus": True,
        "stores": [],
        "mip_gap": 5e-4,
    }


def _full_load_price(unit: dict[str, Any]) -> float:
    last = unit["piecewise_production"][-1]
    return float(last["cost"] / last["mw"])


def _model(area: dict[str, Any], units: list[dict[str, Any]], ties: int) -> Iterator[str]:
    """The lines of an LP file."""
    periods, named = range(area["time_periods"]), {f"{n}u": unit for n, unit in enumerate(units)}
    yield "Minimize"
    for u, unit in named.items():
        first, last = unit["piecewise_production"][0], unit["piecewise_production"][-1]
        slope = (last["cost"] - first["cost"]) / (last["mw"] - first["mw"] or 1)
        idling, start = first["cost"] - slope * first["mw"], unit["startup"][0]["cost"]
        for t in periods:
            yield f"{slope:+} mw{u}_{t} {idling:+} on{u}_{t} {start:+} start{u}_{t}"
    yield "Subject To"
    for t in periods:
        exports = "".join(f" - export{n}x_{t}" for n in range(ties))
        output = " + ".join(f"mw{u}_{t}" for u in named)
        yield f"{output} + farms_{t}{exports} = {area['demand'][t]}"
        yield f"{' + '.join(f'on{u}_{t}' for u in named)} >= {int(RUNNING_SHARE * len(units))}"
        for u, unit in named.items():
            yield from _unit_rows(u, unit, t)
    fuelled = list(named)[: len(units) // 5]
    fuel = FUEL_SHARE * len(periods) * sum(named[u]["power_output_maximum"] for u in fuelled)
    yield f"{' + '.join(f'mw{u}_{t}' for u in fuelled for t in periods)} <= {fuel}"
    yield "Bounds"
    for t in periods:
        low, high = (
            sum(farm[f"power_output_{end}"][t] for farm in area["renewable_generators"].values())
            for end in ("minimum", "maximum")
        )
        yield f"{low} <= farms_{t} <= {high}"
        yield from (f"export{n}x_{t} free" for n in range(ties))
    yield "Binaries"
    yield from (f"on{u}_{t}" for u in named for t in periods)
    yield "End"


def _unit_rows(u: str, unit: dict[str, Any], t: int) -> Iterator[str]:
    def starts(periods: int) -> str:
        return " + ".join(f"start{u}_{k}" for k in range(max(t - periods + 1, 0), t + 1))

    up, down = max(unit["time_up_minimum"], 1), max(unit["time_down_minimum"], 1)
    was_on = unit["unit_on_t0"]
    yield f"mw{u}_{t} - {unit['power_output_maximum']} on{u}_{t} <= 0"
    yield f"mw{u}_{t} - {unit['power_output_minimum']} on{u}_{t} >= 0"
    yield f"start{u}_{t} - on{u}_{t} " + (f"+ on{u}_{t - 1} >= 0" if t else f">= {-was_on}")
    yield f"{starts(up)} - on{u}_{t} <= 0"
    yield starts(down) + (f" + on{u}_{t - down} <= 1" if t >= down else f" <= {1 - was_on}")
