"""Audit the results on standard input against a study, and print one line for each violation.

Each result is also written to a folder of its own, beside files that name its scenario and its
first open period.
"""

import json
import sys
from collections.abc import Iterator
from dataclasses import replace
from datetime import datetime
from functools import cache
from pathlib import Path
from typing import Any

from tieline.reference.audit import audit
from tieline.reference.central import solve_central
from tieline.study import Result, Study, load_study, parse_area, write_result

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


def revised(study: Study, read: Read) -> Study:
    """The study with the files that the areas say they used."""
    areas = {
        area: parse_area(area, study.brief(area), json.dumps(file).encode(), study.patch_json[area])
        for area, file in read.get("files", {}).items()
    }
    return replace(study, areas=study.areas | areas)


def violations(folder: Path, read: Read, before: Read | None) -> Iterator[tuple[str, object]]:
    """Each promise that a result breaks, with the evidence. `before` is the one it continues."""
    scenario, from_period, bound = read["scenario"], read["from_period"], read["gap_bound"]
    study, timed = revised(study_of(folder, scenario), read), "start" in read
    base = as_result(before) if before else None
    if base is None and (from_period or (timed and read["base"])):
        yield "feasible", "the version before it was never read"
        return
    verdict = audit(study, as_result(read), from_period, base if from_period or timed else None)
    yield from (("feasible", violation) for violation in verdict.violations)
    if (cost := verdict.cost) is None:
        return

    if read["unbounded"]:
        pass  # It must still be steady.
    elif bound < 0:
        yield "bounded", "its gap_bound is negative or not finite"
    elif timed:
        return  # The central solve takes no past, and the files never stay the same.
    elif not from_period and (gap := cost - central_cost(folder, scenario)) > bound + NOISE * cost:
        yield "bounded", f"it is {gap:.2f} dearer than the central solve, with a bound of {bound}"

    if before and base and read["follows"] and before["scenario"] == scenario:
        kept = audit(study, base, from_period, base)
        if kept.valid and read["flows"] != before["flows"] and cost >= (kept.cost or 0):
            yield "steady", f"its flows moved on unchanged data, from {kept.cost} to {cost}"


def main(folder: Path, out: Path) -> None:
    reads = json.load(sys.stdin)
    versions = {read["version"]: read for read in reads if read["version"]}
    for read in reads:
        name = read["name"]
        write_result(out / name, as_result(read))
        (out / f"{name}.scenario").write_text(read["scenario"])
        (out / f"{name}.from-period").write_text(str(read["from_period"]))
        for promise, evidence in violations(folder, read, versions.get(read["base"])):
            print(f"{promise}: {name}: {evidence}")


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]))
