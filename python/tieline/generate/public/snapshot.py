"""A MATPOWER case is one hour. A day of pglib-uc's FERC data supplies all that concerns time."""

from typing import Any

import numpy as np
from scipy.optimize import linprog
from scipy.sparse import block_array, csr_array, diags_array, eye_array
from scipy.sparse.csgraph import connected_components

from tieline.common.arrays import Floats, Ints
from tieline.common.power_flow import incidence
from tieline.generate.files import Document, GeneratedStudy
from tieline.generate.pglib import pglib_day
from tieline.generate.public.case import Case, Generator, read_case
from tieline.generate.public.partition import NO_AREA, partition
from tieline.generate.public.split import SystemDay, split
from tieline.study import InputError
from tieline.study.fields import MOST_PERIODS

RESERVE_SHARE = 0.03  # of demand
LONGEST_SPELL_HOURS = 24  # a minimum time up or down; a nuclear unit's week suits few of its size
IMBALANCE_PRICE = 100  # times the dearest unit's, in the dispatch before the first period
ROUNDING_MW = 1e-3


def matpower_study(
    name: str,
    by: str | None,
    areas: int | None,
    date: str,
    periods: int,
    *,
    reactances: bool | None,
) -> tuple[GeneratedStudy, list[str]]:
    """Return the study, and a sentence on each thing in the case that it changes or leaves out."""
    if areas is not None and areas < 1:
        raise InputError("", "--areas", "must be at least 1")
    if not 1 <= periods <= MOST_PERIODS:
        raise InputError("", "--periods", f"must be 1 to {MOST_PERIODS}")
    case, instance = read_case(name), pglib_day("ferc", date, "--date")
    by = by or ("area" if np.ptp(case.labels["area"]) else "zone")
    labels = case.labels[by]
    if not np.ptp(labels) or labels.min() < 0:
        raise InputError(name, "mpc.bus", f"needs at least two {by} numbers, none negative")
    area = partition(case, labels, areas)
    _check_lines(name, case, area)

    shape = np.resize(instance["demand"], periods) / np.max(instance["demand"])
    models = list(instance["thermal_generators"].values())
    before_mw = _dispatch_mw(case, shape[0])
    thermal = {
        generator.name: _unit(generator, models, float(mw))
        for generator, mw in zip(case.generators, before_mw, strict=True)
    }
    bus = {generator.name: generator.bus for generator in case.generators}
    # A negative load is generation that cannot be controlled.
    renewable = {}
    for index in np.flatnonzero(case.load_mw < 0).tolist():
        key, mw = f"infeed-b{case.numbers[index]}", (-case.load_mw[index] * shape).round(3).tolist()
        renewable[key], bus[key] = {"power_output_minimum": mw, "power_output_maximum": mw}, index
    day = SystemDay(shape, np.full(periods, RESERVE_SHARE), thermal, renewable, bus)
    remarks = _remarks(case, labels, area, reactances=bool(reactances))
    return split(case, area, day, reactances=reactances), remarks


def _check_lines(file: str, case: Case, area: Ints) -> None:
    """A line has one limit for both directions, although a tie has two. A phase shift makes even
    like limits on the angle differ, and there the narrower serves for both."""
    for line in case.branches:
        is_inside = line.reactance and area[line.start] == area[line.end] != NO_AREA
        is_usable = line.shift_degrees and min(line.limit_mw, line.reverse_limit_mw) > 0
        if is_inside and line.limit_mw != line.reverse_limit_mw and not is_usable:
            reason = "limits the angle more in one direction, which only a tie can do"
            raise InputError(file, "mpc.branch", f"row {line.name.removeprefix('l')} {reason}")


def _remarks(case: Case, labels: Ints, area: Ints, *, reactances: bool) -> list[str]:
    shifters = [b for b in case.branches if b.shift_degrees and area[b.start] != NO_AREA]
    links = [b for b in case.branches if not b.reactance and area[b.start] == area[b.end]]
    strays = np.isin(labels, area) & (area != labels) & (area != NO_AREA)
    counts = {
        "Buses on islands, left out with their load and generators": (area == NO_AREA).sum(),
        "Buses that are cut off from the rest of their area, given to a neighbour": strays.sum(),
        **case.simplified,
        "Phase shifters inside an area, held to their narrower limit on the angle both ways": sum(
            area[b.start] == area[b.end] and b.limit_mw != b.reverse_limit_mw for b in shifters
        ),
        "Phase shifters on ties without a reactance, whose flows are scheduled instead": sum(
            area[b.start] != area[b.end] and not reactances for b in shifters
        ),
        "HVDC links inside an area, left out": len(links),
    }
    return [f"{text}: {count}." for text, count in counts.items() if count]


def _unit(generator: Generator, models: list[Document], before_mw: float) -> Document:
    """Borrow the ramps and minimum times of the unit nearest in size, and its start-up costs if
    the case has none. Whether it was on or off before the first period, it is free to change."""
    low, high = generator.output_mw[[0, -1]].tolist()
    model = min(models, key=lambda unit: abs(unit["power_output_maximum"] - high))
    size = high / max(model["power_output_maximum"], ROUNDING_MW)
    up, down = (min(model[f"time_{way}_minimum"], LONGEST_SPELL_HOURS) for way in ("up", "down"))
    rise_mw, fall_mw = (round(size * model[f"ramp_{way}_limit"], 3) for way in ("up", "down"))
    is_on = before_mw > ROUNDING_MW
    points = zip(generator.output_mw.tolist(), generator.cost.tolist(), strict=True)
    startup_cost = generator.startup_cost or round(size * model["startup"][0]["cost"], 2)
    return {
        "must_run": 0,
        "power_output_minimum": low,
        "power_output_maximum": high,
        "ramp_up_limit": rise_mw,
        "ramp_down_limit": fall_mw,
        "ramp_startup_limit": min(max(low, rise_mw), high),
        "ramp_shutdown_limit": min(max(low, fall_mw), high),
        "time_up_minimum": up,
        "time_down_minimum": down,
        "unit_on_t0": int(is_on),
        "power_output_t0": min(max(round(before_mw, 3), low), high) if is_on else 0,
        "time_up_t0": up if is_on else 0,
        "time_down_t0": 0 if is_on else down,
        "startup": [{"lag": down, "cost": float(startup_cost)}],
        "piecewise_production": [{"mw": mw, "cost": cost} for mw, cost in points],
    }


def _dispatch_mw(case: Case, load_share: float) -> Floats:
    """A DC optimal power flow without minimum outputs, from which the first period can follow."""
    buses, units, branches = len(case.numbers), case.generators, case.branches
    ends = incidence(buses, [(branch.start, branch.end) for branch in branches])
    reactances = np.array([branch.reactance or 0 for branch in branches])
    places = [unit.bus for unit in units], np.arange(len(units))
    supply, spare = csr_array((np.ones(len(units)), places), (buses, len(units))), eye_array(buses)
    drops = diags_array(reactances).tocsr()[reactances != 0], -ends[reactances != 0]
    # The variables are outputs, shortages, surpluses, flows and angles.
    blocks = [[supply, spare, -spare, -ends.T, None], [None, None, None, *drops]]
    rows: Any = block_array(blocks)  # the types published for linprog lack sparse matrices
    prices = np.array([unit.cost[-1] / unit.output_mw[-1] for unit in units])
    dearest = np.full(2 * buses, IMBALANCE_PRICE * np.abs(prices).max(initial=1))
    bounds = [(0.0, float(unit.output_mw[-1])) for unit in units] + [(0, np.inf)] * (2 * buses)
    bounds += [(-b.reverse_limit_mw, b.limit_mw) for b in branches]
    # Without a reference in each island, rounding can make the angles look unbounded.
    island = connected_components(drops[1].T @ drops[1])[1]
    references = set(np.unique(island, return_index=True)[1].tolist())
    bounds += [(0, 0) if bus in references else (-np.inf, np.inf) for bus in range(buses)]
    costs = np.concatenate([prices, dearest, np.zeros(len(branches) + buses)])
    shifts = np.radians([branch.shift_degrees for branch in branches if branch.reactance])
    levels = np.concatenate([load_share * case.load_mw, -(case.base_mva or 0) * shifts])
    found = linprog(costs, A_eq=rows.tocsr(), b_eq=levels, bounds=bounds, method="highs-ipm")
    if found.x is None:
        raise InputError("", "CASE", f"has no DC power flow: {found.message}")
    return np.asarray(found.x[: len(units)])
