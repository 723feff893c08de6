"""Audit the results in a folder, one in each file, against a study, and print each violation.

Each result is also written to a folder of its own, beside files that name its scenario and its
first open period. A file may also hold a refusal that claims a proof.
"""

import json
import os
import sys
from collections.abc import Iterator
from dataclasses import replace
from datetime import datetime
from functools import cache, lru_cache, partial
from hashlib import sha256
from itertools import product
from multiprocessing import Pool
from pathlib import Path
from typing import Any

import numpy as np
from tieline.area.model.assemble import assemble_plan
from tieline.area.model.build import build_problem
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.reference.audit import audit
from tieline.reference.central import solve_central
from tieline.solvers.plain.joint import JointModel
from tieline.solvers.plain.search import Effort
from tieline.solvers.problem import InfeasibleAreaError
from tieline.solvers.program import InfeasibleError
from tieline.study import Result, Study, load_study, parse_area, write_result
from tieline.study.area_file import AreaFile
from tieline.study.own_file import OwnFile

Read = dict[str, Any]

NOISE = 1e-6  # as a share of a cost
TYPICAL_PRICE = "x-typical_per_mwh"
RIVAL_EFFORT = Effort(time_limit_s=30, gap=1e-4)


def as_result(read: Read) -> Result:
    plans = {area: json.dumps(plan).encode() for area, plan in read["plans"].items()}
    lapse = read.get("unscheduled", ())
    return Result(read["version"] or None, read["flows"], plans, start_of(read), unscheduled=lapse)


@cache
def study_of(folder: Path, scenario: str) -> Study:
    return load_study(folder, scenario or None)


@cache
def central_cost(folder: Path, scenario: str) -> float:
    """It is no less than the optimum, so a true bound holds against it too."""
    cost = solve_central(study_of(folder, scenario)).cost
    assert cost is not None
    return cost


@lru_cache(maxsize=100)
def parsed(folder: Path, scenario: str, area: str, text: str) -> AreaFile | OwnFile:
    study = study_of(folder, scenario)
    return parse_area(area, study.brief(area), text.encode(), study.patch_json[area])


def revised(folder: Path, read: Read) -> Study:
    """The study with the files that the areas say they used."""
    study, files = study_of(folder, read["scenario"]), read.get("files", {})
    scenarios = dict.fromkeys(study.areas, read["scenario"]) | read.get("standing", {})
    areas = {a: study_of(folder, scenario).areas[a] for a, scenario in scenarios.items()}
    areas |= {a: parsed(folder, scenarios[a], a, json.dumps(file)) for a, file in files.items()}
    return replace(study, areas=areas)


def start_of(read: Read) -> datetime | None:
    return datetime.fromisoformat(read["start"]) if "start" in read else None


def day_of(read: Read) -> int:
    return int(read.get("day_ms", 0))


def closed_for_outages(study: Study, read: Read) -> Study:
    """The study over the run's horizon, without the ties that may have been out of service."""
    grid = study.grid.at(start_of(read), day_ms=day_of(read))
    ties = dict(grid.ties)
    for name, periods in read.get("closed", {}).items():
        in_service = ~np.isin(np.arange(grid.periods), periods)
        limits = {f: getattr(ties[name], f) * in_service for f in ("limit_mw", "reverse_limit_mw")}
        ties[name] = ties[name].model_copy(update=limits)
    return replace(study, grid=grid.model_copy(update={"ties": ties}))


def with_frozen_ties(study: Study, read: Read) -> Study | None:
    """For a study over the run's horizon. There is none if a frozen flow passes its limit."""
    ties = dict(study.grid.ties)
    for name, flows_mw in read.get("frozen_mw", {}).items():
        mw = np.array(flows_mw)
        limits = {"limit_mw": mw, "reverse_limit_mw": -mw}
        excess_mw = [limit - getattr(ties[name], field) for field, limit in limits.items()]
        if np.array(excess_mw)[:, read["from_period"] :].max() > 0:
            return None
        ties[name] = ties[name].model_copy(update=limits)
    return replace(study, grid=study.grid.model_copy(update={"ties": ties}))


def rival_cost(study: Study, read: Read, base: Result | None) -> float | None:
    """The cost of a valid schedule from the same past, if a central solve finds one."""
    study, from_period = closed_for_outages(study, read), read["from_period"]
    if (frozen := with_frozen_ties(study, read)) is None:
        return None
    inputs = {
        area: AreaInputs.from_study(
            frozen,
            area,
            from_period,
            Plan.from_json(area, study.grid.periods, base.plan_json[area]) if base else None,
            day_ms=day_of(read),
            unscheduled=read.get("unscheduled", ()),
        )
        for area in study.areas
    }
    try:
        problems = {area: build_problem(each) for area, each in inputs.items()}
        model = JointModel(problems)
        if (on := model.commit(model.nothing_fixed(), RIVAL_EFFORT, None).on) is None:
            return None
        dispatch = model.solve(on.astype(np.int8)).areas
    except (InfeasibleAreaError, InfeasibleError):
        return None
    plans = {area: assemble_plan(inputs[area], problems[area], dispatch[area]) for area in inputs}
    flows_mw = {name: plans[tie.from_area].flows_mw[name] for name, tie in study.grid.ties.items()}
    if base and from_period:  # The published past may differ a little from either end's.
        shift = periods_between(study, base.start, study.grid.start)
        for name, mw in flows_mw.items():
            kept_mw = base.flows_mw[name][shift:][:from_period]
            flows_mw[name] = np.append(kept_mw, mw[len(kept_mw) :])
    plan_json = {area: plan.to_json() for area, plan in plans.items()}
    rival = Result(
        None, flows_mw, plan_json, study.grid.start, unscheduled=read.get("unscheduled", ())
    )
    verdict = audit(study, rival, from_period, base, day_ms=day_of(read))
    return verdict.cost if verdict.valid else None


def periods_between(study: Study, earlier: datetime | None, later: datetime | None) -> int:
    if earlier is None or later is None:
        return 0
    return round((later - earlier).total_seconds() * 1000 / study.grid.period_ms)


def version_in(spool: Path, number: int) -> Read | None:
    path = spool / f"version-{number}"
    return json.loads(path.read_bytes()) if path.exists() else None


def is_false_proof(folder: Path, spool: Path, read: Read) -> bool:
    """A client cannot tell which past and which files a refused run had, so all must refute it."""
    choices = read.get("possible_files", {})
    for number, *files in product(read["possible_bases"], *choices.values()):
        before = version_in(spool, number)
        if number and (before is None or before.get("start", "") > read.get("start", "")):
            return False
        study = revised(folder, read | {"files": dict(zip(choices, files, strict=True))})
        has_past = read["from_period"] or "start" in read
        claim = read
        if frozen := {*read.get("frozen", ())}:
            if before is None or start_of(before) != start_of(read):
                return False  # No client knows the flows of a tail.
            ties = (
                n for n, tie in study.grid.ties.items() if {tie.from_area, tie.to_area} & frozen
            )
            claim = read | {"frozen_mw": {name: before["flows"][name] for name in ties}}
        if rival_cost(study, claim, as_result(before) if before and has_past else None) is None:
            return False
    return True


def overlaid(published: Any, followed: Any) -> Any:
    if isinstance(followed, list):
        return followed + published[len(followed) :]
    return published | {key: overlaid(published[key], part) for key, part in followed.items()}


def as_followed(base: Result | None, read: Read) -> Result | None:
    """The past that a result continues. An area that was cut off has it in its new plan."""
    if base is None:
        return None
    plan_json = dict(base.plan_json)
    for area, plan in read["plans"].items():
        if "followed" in plan:
            past = overlaid(plan, plan["followed"])
            del past["followed"]
            # The run priced its stores' final levels by the version before.
            past[TYPICAL_PRICE] = json.loads(plan_json[area]).get(TYPICAL_PRICE)
            plan_json[area] = json.dumps(past).encode()
    return replace(base, plan_json=plan_json)


def ties_out(read: Read) -> Read:
    return {area: plan.get("x-outages", {}).get("ties", {}) for area, plan in read["plans"].items()}


def has_no_cause_to_move(study: Study, read: Read, before: Read) -> bool:
    """Whether a run has the problem that the version before it had."""
    if not read["follows"] or before["scenario"] != read["scenario"]:
        return False
    if "start" not in read:
        return True
    return (
        before["start"] == read["start"]
        and problem_of(before) == problem_of(read)
        and (not read.get("closed") or ties_out(before) == ties_out(read))
    )


def violations(folder: Path, read: Read, before: Read | None) -> tuple[list[str], float | None]:
    """Each promise that a result breaks, and its cost. `before` is the one it continues."""
    study, from_period, timed = revised(folder, read), read["from_period"], "start" in read
    base = as_result(before) if before else None
    if base is None and (from_period or (timed and read["base"])):
        return [f"feasible: {read['name']}: the version before it was never read"], None
    past = base if from_period or timed else None
    verdict = audit(study, as_result(read), from_period, past, day_ms=day_of(read))
    found = [f"feasible: {read['name']}: {violation}" for violation in verdict.violations]
    if (cost := verdict.cost) is None:
        return found, None

    if not read["unbounded"] and read["gap_bound"] < 0:
        found.append(f"bounded: {read['name']}: its gap_bound is negative or not finite")
    elif (timed or from_period) and not read["unbounded"]:
        least = None if read["full_size"] else rival_cost(study, read, as_followed(base, read))
        if least is not None:
            found += false_bound(read, cost, least)

    # A measurement in the same files may have come due.
    is_moved = bool(verdict.corrected and before and before["from_period"] != from_period)
    if before and base and not is_moved and has_no_cause_to_move(study, read, before):
        kept = audit(study, base, from_period, base, day_ms=day_of(read))
        if kept.valid and read["flows"] != before["flows"] and cost >= (kept.cost or 0):
            moved = f"its flows moved on unchanged data, from {kept.cost} to {cost}"
            found.append(f"steady: {read['name']}: {moved}")
    if timed and not read["unbounded"]:
        return found, None  # It has had a central solve of its own.
    return found, cost if verdict.valid or not read["full_size"] else None


def problem_of(read: Read) -> str:
    """It is the same for two results whose files differ only in their notes."""
    files = {
        area: {field: value for field, value in file.items() if not field.startswith("x-")}
        for area, file in read.get("files", {}).items()
    }
    return sha256(json.dumps([read["scenario"], files], sort_keys=True).encode()).hexdigest()


def judge(folder: Path, out: Path, path: Path) -> tuple[list[str], Read]:
    """The violations that a result shows by itself, and what is needed to check its bound."""
    read, spool = json.loads(path.read_bytes()), path.parent
    name, before = read["name"], version_in(spool, read["base"])
    if "possible_bases" in read:
        refuted = f"proofs: {name}: a central solve has a valid schedule, but {read['reason']}"
        return [refuted] * is_false_proof(folder, spool, read), {"cost": None}
    write_result(out / name, as_result(read))
    (out / f"{name}.scenario").write_text(read["scenario"])
    (out / f"{name}.from-period").write_text(str(read["from_period"]))
    found, cost = violations(folder, read, before)
    brief = {field: read[field] for field in read.keys() - {"flows", "plans", "files"}}
    return found, brief | {"cost": cost, "problem": problem_of(read)}


def false_bound(read: Read, cost: float, least: float) -> Iterator[str]:
    if (gap := cost - least) > (bound := read["gap_bound"]) + NOISE * cost:
        yield f"bounded: {read['name']}: {gap:.2f} can be saved, but its bound is {bound}"


def false_bounds(folder: Path, priced: list[Read]) -> Iterator[str]:
    """At full size the cheapest result for the same problem stands in for the central solve."""
    for read in (read for read in priced if not read["unbounded"] and read["gap_bound"] >= 0):
        if read["full_size"]:
            least = min(other["cost"] for other in priced if other["problem"] == read["problem"])
        else:
            least = central_cost(folder, read["scenario"])
        yield from false_bound(read, read["cost"], least)


def main(folder: Path, spool: Path, out: Path) -> None:
    priced = []
    with Pool(min(8, len(os.sched_getaffinity(0)))) as pool:
        for found, brief in pool.imap(partial(judge, folder, out), sorted(spool.iterdir())):
            print(*found, sep="\n")
            if brief["cost"] is not None and not brief["from_period"]:
                priced.append(brief)
    print(*false_bounds(folder, priced), sep="\n")


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
