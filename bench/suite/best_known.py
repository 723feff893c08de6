"""The cheapest schedule and the highest proven bound that anyone has found for each study."""

import json
from collections.abc import Iterable
from pathlib import Path

from bench.suite.cases import Run

TABLE = Path(__file__).with_name("best_known.json")
NOISE = 1e-6  # of a cost: what solvers' tolerances can account for

Known = dict[str, float]
"""A `cost` and a `bound`, either of which may be missing."""
Finding = tuple[str, Known]
"""A study's key, and what one solve found for it."""


def read() -> dict[str, Known]:
    """By the key of each study."""
    return dict(json.loads(TABLE.read_text()))


def record(findings: Iterable[Finding]) -> None:
    rows = sorted(improved(read(), findings).items())
    lines = (
        f'"{key}": {json.dumps({k: round(v, 3) for k, v in known.items()})}' for key, known in rows
    )
    TABLE.write_text("{\n" + ",\n".join(lines) + "\n}\n")


def improved(table: dict[str, Known], findings: Iterable[Finding]) -> dict[str, Known]:
    found = {key: [known] for key, known in table.items()}
    for key, known in findings:
        found.setdefault(key, []).append(known)
    return {key: best for key, each in found.items() if (best := best_of(each))}


def findings_of(runs: Iterable[Run]) -> list[Finding]:
    """An intraday run's cost depends on its past, so it says nothing about its study."""
    return [(run["study"], claims(run)) for run in runs if not run["scenario"]]


def claims(run: Run) -> Known:
    if run["cost"] is None or run["faults"]:
        return {}
    proven = {} if run["gap_bound"] is None else {"bound": run["cost"] - run["gap_bound"]}
    return {"cost": run["cost"]} | proven


def best_of(found: list[Known]) -> Known:
    """A bound above a known cost is false, and is left out."""
    costs = [known["cost"] for known in found if "cost" in known]
    best = {"cost": min(costs)} if costs else {}
    bounds = [known["bound"] for known in found if "bound" in known and not refuted(known, best)]
    return best | ({"bound": max(bounds)} if bounds else {})


def refuted(claim: Known, best: Known) -> bool:
    if "bound" not in claim or "cost" not in best:
        return False
    return claim["bound"] > best["cost"] + NOISE * abs(best["cost"])
