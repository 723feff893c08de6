"""Audit the results in a folder, one in each file, against a study, and print each violation.

Each result is also written to a folder of its own, beside files that name its scenario and its
first open period.
"""

import json
import os
import sys
from collections.abc import Iterator
from dataclasses import replace
from datetime import datetime
from functools import cache, lru_cache, partial
from hashlib import sha256
from multiprocessing import Pool
from pathlib import Path
from typing import Any

from tieline.reference.audit import audit
from tieline.reference.central import solve_central
from tieline.study import Result, Study, load_study, parse_area, write_result
from tieline.study.area_file import AreaFile
from tieline.study.own_file import OwnFile

Read = dict[str, Any]

NOISE = 1e-6  # as a share of a cost


def as_result(read: Read) -> Result:
    plans = {area: json.dumps(plan).encode() for area, plan in read["plans"].items()}
    start = datetime.fromisoformat(read["start"]) if "start" in read else None
    return Result(read["version"] or None, read["flows"], plans, start)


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
    areas = {a: parsed(folder, read["scenario"], a, json.dumps(file)) for a, file in files.items()}
    return replace(study, areas=study.areas | areas)


def violations(folder: Path, read: Read, before: Read | None) -> tuple[list[str], float | None]:
    """Each promise that a result breaks, and its cost. `before` is the one it continues."""
    scenario, from_period = read["scenario"], read["from_period"]
    study, timed = revised(folder, read), "start" in read
    base = as_result(before) if before else None
    if base is None and (from_period or (timed and read["base"])):
        return [f"feasible: {read['name']}: the version before it was never read"], None
    verdict = audit(study, as_result(read), from_period, base if from_period or timed else None)
    found = [f"feasible: {read['name']}: {violation}" for violation in verdict.violations]
    if (cost := verdict.cost) is None:
        return found, None

    if not read["unbounded"] and read["gap_bound"] < 0:
        found.append(f"bounded: {read['name']}: its gap_bound is negative or not finite")
    elif timed and not read["unbounded"]:
        return found, None  # The central solve takes no past, and the files never stay the same.

    if before and base and read["follows"] and before["scenario"] == scenario:
        kept = audit(study, base, from_period, base)
        if kept.valid and read["flows"] != before["flows"] and cost >= (kept.cost or 0):
            moved = f"its flows moved on unchanged data, from {kept.cost} to {cost}"
            found.append(f"steady: {read['name']}: {moved}")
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
    read, before = json.loads(path.read_bytes()), None
    if (earlier := path.with_name(f"version-{read['base']}")).exists():
        before = json.loads(earlier.read_bytes())
    name = read["name"]
    write_result(out / name, as_result(read))
    (out / f"{name}.scenario").write_text(read["scenario"])
    (out / f"{name}.from-period").write_text(str(read["from_period"]))
    found, cost = violations(folder, read, before)
    brief = {field: read[field] for field in read.keys() - {"flows", "plans", "files"}}
    return found, brief | {"cost": cost, "problem": problem_of(read)}


def false_bounds(folder: Path, priced: list[Read]) -> Iterator[str]:
    """At full size the cheapest result for the same problem stands in for the central solve."""
    for read in (read for read in priced if not read["unbounded"] and read["gap_bound"] >= 0):
        cost, bound = read["cost"], read["gap_bound"]
        if read["full_size"]:
            least = min(other["cost"] for other in priced if other["problem"] == read["problem"])
        else:
            least = central_cost(folder, read["scenario"])
        if (gap := cost - least) > bound + NOISE * cost:
            yield f"bounded: {read['name']}: {gap:.2f} can be saved, but its bound is {bound}"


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
