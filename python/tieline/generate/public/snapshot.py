"""A MATPOWER case is one hour. A day of pglib-uc's FERC data supplies all that concerns time."""

from dataclasses import dataclass, replace

import numpy as np

from tieline.common.arrays import Floats, Ints
from tieline.generate.files import Document, GeneratedStudy
from tieline.generate.pglib import pglib_day
from tieline.generate.public.case import Case, Generator, read_case
from tieline.generate.public.dispatch import OptimalPowerFlow, outage_factors
from tieline.generate.public.partition import NO_AREA, partition
from tieline.generate.public.regions import WindFarms, draw_wind, regional_shape
from tieline.generate.public.split import SystemDay, split
from tieline.study import InputError
from tieline.study.fields import MOST_PERIODS

RESERVE_SHARE = 0.03  # of demand
LONGEST_SPELL_HOURS = 24  # a minimum time up or down; a nuclear unit's week suits few of its size
ROUNDING_MW = 1e-3
RAISED_RATING = 1.05  # times the flow that made it necessary
MOST_WIND = 10  # times the peak load


@dataclass(frozen=True)
class Additions:
    """What a study may have beyond its case."""

    contingencies: bool = False
    share_equivalent: bool = False
    regional_loads: bool = False
    wind: float = 0  # installed in each area, as a share of its peak load
    seed: int = 1

    def __post_init__(self) -> None:
        if not 0 <= self.wind <= MOST_WIND:
            raise InputError("", "--wind", f"must be 0 to {MOST_WIND}")
        if self.seed < 0:
            raise InputError("", "--seed", "must not be negative")


def matpower_study(
    name: str,
    by: str | None,
    areas: int | None,
    date: str,
    periods: int,
    *,
    reactances: bool | None,
    additions: Additions | None = None,
) -> tuple[GeneratedStudy, list[str]]:
    """Return the study, and a sentence on each thing in the case that it changes or leaves out."""
    if areas is not None and areas < 1:
        raise InputError("", "--areas", "must be at least 1")
    if not 1 <= periods <= MOST_PERIODS:
        raise InputError("", "--periods", f"must be 1 to {MOST_PERIODS}")
    more = additions or Additions()
    case, instance = read_case(name), pglib_day("ferc", date, "--date")
    labels = _labels(name, case, by, areas)
    area = partition(case, labels, areas)
    _check_lines(name, case, area)
    remarks = _remarks(case, labels, area, reactances=bool(reactances))

    shape = np.resize(instance["demand"], periods) / np.max(instance["demand"])
    random, numbers = np.random.default_rng(more.seed), np.unique(area[area != NO_AREA]).tolist()
    shapes = {n: regional_shape(shape, random) if more.regional_loads else shape for n in numbers}
    load_mw = case.load_mw[:, None] * [shapes.get(number, shape) for number in area.tolist()]
    wind = draw_wind(case, area, numbers, more.wind, periods, more.seed)
    if more.contingencies:
        case, before_mw, raised = _secured(case, area, load_mw, wind, joined=bool(reactances))
        remarks += [f"Emergency ratings, raised for switching schemes: {raised}."] * bool(raised)
    else:
        before_mw, _ = OptimalPowerFlow(case, wind.bus).solve(
            load_mw[:, 0], wind.available_mw[:, 0]
        )

    models = list(instance["thermal_generators"].values())
    thermal = {
        generator.name: _unit(generator, models, float(mw))
        for generator, mw in zip(case.generators, before_mw, strict=True)
    }
    bus = {generator.name: generator.bus for generator in case.generators}
    renewable: dict[str, Document] = {}
    # A negative load is generation that cannot be controlled.
    for index in np.flatnonzero(case.load_mw < 0).tolist():
        key, mw = f"infeed-b{case.numbers[index]}", (-load_mw[index]).round(3).tolist()
        renewable[key], bus[key] = {"power_output_minimum": mw, "power_output_maximum": mw}, index
    for index, mw in zip(wind.bus.tolist(), wind.available_mw.tolist(), strict=True):
        key, none = f"wind-b{case.numbers[index]}", [0.0] * periods
        renewable[key], bus[key] = {"power_output_minimum": none, "power_output_maximum": mw}, index
    study = split(
        case,
        area,
        SystemDay(shapes, np.full(periods, RESERVE_SHARE), thermal, renewable, bus),
        reactances=reactances,
        contingencies=more.contingencies,
        share_equivalent=more.share_equivalent,
    )
    return study, remarks


def _labels(file: str, case: Case, by: str | None, areas: int | None) -> Ints:
    if by == "network":
        if areas is None:
            raise InputError("", "--by", "network needs --areas")
        return np.ones(len(case.numbers), np.int64)
    by = by or ("area" if np.ptp(case.labels["area"]) else "zone")
    labels = case.labels[by]
    if not (areas or np.ptp(labels)) or labels.min() < 0:
        reason = f"needs at least two {by} numbers, none negative. Or give --by network and --areas"
        raise InputError(file, "mpc.bus", reason)
    return labels


def _secured(
    case: Case, area: Ints, load_mw: Floats, wind: WindFarms, *, joined: bool
) -> tuple[Case, Floats, int]:
    """Return the case with emergency ratings that a dispatch keeps in every period, that dispatch's
    first outputs, and how many ratings had to be raised."""
    owners = area[np.array([(line.start, line.end) for line in case.lines], int).reshape(-1, 2)]
    outages = outage_factors(len(area), case.lines, owners, joined=joined)
    power_flow = OptimalPowerFlow(case, wind.bus, outages)
    hours = [power_flow.solve(*now) for now in zip(load_mw.T, wind.available_mw.T, strict=True)]
    highest_mw = np.max([hour.after_loss_mw for hour in hours], axis=0).tolist()
    raised = {
        line.name: replace(line, emergency_limit_mw=RAISED_RATING * mw)
        for line, mw in zip(case.lines, highest_mw, strict=True)
        if mw > line.emergency_limit_mw + 10 * ROUNDING_MW
    }
    branches = [raised.get(branch.name, branch) for branch in case.branches]
    return replace(case, branches=branches), hours[0].output_mw, len(raised)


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
    strays = np.isin(labels, area) & np.isin(area, labels) & (area != labels)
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
