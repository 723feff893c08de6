"""Updates after any history and any change of files, judged against a central solve."""

from collections.abc import Callable, Iterator
from copy import deepcopy
from dataclasses import replace
from pathlib import Path

import numpy as np
from tieline.reference.audit import audit

from bench.rehearsal import rehearse
from tests.differential.costs import (
    DEAR_SHARES,
    KINDS,
    SHED_MW,
    setting_for,
    shed_mw,
    value_traded,
    written,
)
from tests.differential.lumpy import LumpyDraw
from tests.differential.studies import Document
from tests.differential.trial import Finding, central_optimum

LINEAR_SHARE = 0.01  # of the value traded, which a linear study's update may lose
QUICK_ROUNDS = 6  # to check the plans and appraise them, for the quick areas and a slow one
PROCESSOR_LIMIT_S = 60


def update_trial(seed: int, folder: Path, negotiator: Path) -> Iterator[Finding]:
    """A quarter of the seeds have each kind of area, and half of those are linear."""
    is_linear = seed // len(KINDS) % 2 == 0
    today = LumpyDraw(seed, linear=is_linear)
    setting = replace(setting_for(seed, today, negotiator), processor_limit_s=PROCESSOR_LIMIT_S)
    first, history = today.pick(0, *range(today.periods)), today.pick(*HISTORIES)
    history(earlier := deepcopy(today), first)
    if not (base := rehearse(written(earlier, folder / "earlier"), setting)).result:
        return
    study = written(today, folder / "today")
    if not (optimum := central_optimum(study, first, base.result)):
        return
    run = rehearse(study, replace(setting, base=base, from_period=first))
    seen = f"{KINDS[seed % len(KINDS)]}, from {first} after {history.__name__}"
    if not run.result:
        yield "unfinished", f"{run.reason}, {seen}"
        return
    verdict = audit(study, run.result, first, base.result)
    if verdict.violations or verdict.cost is None:
        yield "invalid result", f"{verdict.violations}, {seen}"
        return
    yield "published", ""
    excess, (traded, leeway) = verdict.cost - optimum.cost, value_traded(study, run, first)
    seen += f", by {excess:.0f} of a cost of {optimum.cost:.0f} and {traded:.0f} traded"
    if run.gap_bound is not None and excess > run.gap_bound + 1e-6 * optimum.cost + 0.01:
        yield "false bound", seen
    if excess > (LINEAR_SHARE * traded if is_linear else DEAR_SHARES[""] * optimum.cost) + leeway:
        yield "dearer when warm", seen
    if shed_mw(run, first) > optimum.shed_mw + SHED_MW and excess > 0:
        yield "needless shedding", seen
    if history is the_same_files and first == 0 and base.gap_bound is not None:
        has_stayed = run.result.flows_mw == base.result.flows_mw
        if not (has_stayed and run.rounds <= QUICK_ROUNDS):
            yield "unsteady", f"{run.rounds} rounds, {seen}"


def the_same_files(draw: LumpyDraw, first: int) -> None:
    pass


def other_forecasts(draw: LumpyDraw, first: int) -> None:
    draw.revise(first)


def a_scarce_day(draw: LumpyDraw, first: int) -> None:
    for area in draw.areas.values():
        area["demand"] = [3 * mw for mw in area["demand"]]


def a_scarce_morning_and_narrow_ties(draw: LumpyDraw, first: int) -> None:
    for area in draw.areas.values():
        area["demand"][:first] = [3 * mw for mw in area["demand"][:first]]
    for tie in draw.grid["ties"].values():
        tie["limit_mw"] *= 0.9


def narrow_ties(draw: LumpyDraw, first: int) -> None:
    for tie in draw.grid["ties"].values():
        tie["limit_mw"] = min(tie["limit_mw"], 200) * draw.pick(0.25, 0.5, 0.9)


def other_fuel_prices(draw: LumpyDraw, first: int) -> None:
    for unit in _units(draw):
        factor = draw.pick(0.5, 1, 1, 2)
        for point in unit["piecewise_production"]:
            point["cost"] *= factor


def higher_minimums(draw: LumpyDraw, first: int) -> None:
    for unit in _units(draw):
        low, high = unit["piecewise_production"]
        if low["mw"] and not unit["unit_on_t0"]:
            low |= {key: np.mean([low[key], high[key]]) for key in low}
            unit["power_output_minimum"] = low["mw"]


def _units(draw: LumpyDraw) -> list[Document]:
    return [unit for area in draw.areas.values() for unit in area["thermal_generators"].values()]


# Each turns today's files into those of the version before.
HISTORIES: list[Callable[[LumpyDraw, int], None]] = [
    the_same_files,
    other_forecasts,
    a_scarce_day,
    a_scarce_morning_and_narrow_ties,
    narrow_ties,
    other_fuel_prices,
    higher_minimums,
]
