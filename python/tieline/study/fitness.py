"""Whether an area's loaded file fits the upcoming runs. Its workers ask this, and so does `status`.

An own solver's file is not opened, since that would run an operator's code.
"""

import json
from collections.abc import Sequence
from dataclasses import dataclass, field
from datetime import datetime
from functools import partial
from pkgutil import resolve_name
from typing import Any

from tieline.study import model_file, usual_values
from tieline.study.area_file import AreaFile
from tieline.study.documents import list_lengths, validated
from tieline.study.errors import InputError
from tieline.study.for_program import check_for_program
from tieline.study.meshed import needs_outside
from tieline.study.own_file import OwnFile, Start
from tieline.study.placing import place
from tieline.study.times import DAY_MS, MS, time_text
from tieline.v1.border_pb2 import Brief, GridQuestion, Tie, UpcomingRun
from tieline.v1.gateway_pb2 import GetAreaResponse

_COUNT_MODELS_PERIODS = "tieline.adapter.model_file.reach:count_periods"


@dataclass
class Fitness:
    """The gateway reads this as JSON, and tells the coordinator none of its texts."""

    unfit: dict[int, str] = field(default_factory=dict)  # why, by the kind of run
    needs_outside: bool = False
    shares_equivalent: bool = False


def judge(area: str, held: GetAreaResponse, upcoming: GridQuestion) -> Fitness:
    name, fitness = f"areas/{area}.json", Fitness()
    horizons = {run.kind: horizon_of(upcoming, run) for run in upcoming.runs}
    if not horizons:
        return fitness
    try:
        if not held.json:
            raise InputError(name, "", "has not been loaded: run `tieline load`")
        document = json.loads(held.json.decode(errors="replace"))
        first = next(iter(horizons.values()))
        file = read_held(name, document, first, upcoming.ties, for_program=held.for_program)
    except InputError as error:
        return Fitness(dict.fromkeys(horizons, str(error)))
    for kind, horizon in horizons.items():
        try:
            if horizon.from_period < horizon.periods:
                _check_reach(area, file, horizon)
        except InputError as error:
            fitness.unfit[kind] = str(error)
    network = file.network if isinstance(file, AreaFile) else None
    fitness.needs_outside = needs_outside(network, Brief(ties=upcoming.ties))
    fitness.shares_equivalent = document.get("share_equivalent") is True
    return fitness


def horizon_of(upcoming: GridQuestion, run: UpcomingRun) -> Brief:
    return Brief(
        periods=upcoming.periods,
        period_ms=round(upcoming.period_minutes * 60_000),
        day_ms=upcoming.day_ms or DAY_MS,
        start_unix_ms=run.start_unix_ms,
        from_period=run.from_period,
    )


def read_held(
    name: str,
    document: dict[str, Any],
    horizon: Brief,
    ties: Sequence[Tie] = (),
    *,
    for_program: bool,
) -> AreaFile | OwnFile:
    validated(Start.model_validate, document, name)
    if "solver" in document:
        return OwnFile(document)
    file = validated(partial(_read_loaded, horizon=horizon, ties=ties), document, name)
    if for_program:
        whole = validated(partial(AreaFile.over, periods=horizon.periods), document, name)
        check_for_program(name, whole)
    return file


def start_of_file(file: AreaFile | OwnFile) -> datetime | None:
    return file.start if isinstance(file, AreaFile) else Start.model_validate(file.document).start


def periods_of(name: str, file: OwnFile) -> int:
    """The periods of a model's exports, or of its lists. An own format's may be no series."""
    if file.solver == model_file.SOLVER:
        return int(validated(resolve_name(_COUNT_MODELS_PERIODS), file.document, name))
    lengths = filter(None, list_lengths(usual_values.without_them(file.document)))
    return (min if file.solver == "pypsa" else max)(lengths, default=0)


def _read_loaded(document: dict[str, Any], horizon: Brief, ties: Sequence[Tie] = ()) -> AreaFile:
    """A file's form was checked as it was loaded, so the units that are in no doubt are skipped."""
    if isinstance(units := document.get("thermal_generators"), dict):
        outages = (document.get("outages"), document.get("recorded_outages"))
        out = {name for each in outages if isinstance(each, dict) for name in each}
        doubted = {name: unit for name, unit in units.items() if name in out or _is_doubted(unit)}
        document = document | {"thermal_generators": doubted}
    file = AreaFile.over(document, horizon.periods)
    file.check_plannable(Brief(from_period=horizon.from_period, ties=ties))
    return file


def _is_doubted(unit: Any) -> bool:
    try:
        return bool(unit["piecewise_production"][0]["mw"] > unit["power_output_minimum"])
    except (LookupError, TypeError):
        return True


def _check_reach(area: str, file: AreaFile | OwnFile, horizon: Brief) -> None:
    name = f"areas/{area}.json"
    if isinstance(file, AreaFile):
        place(area, file, horizon)
    else:
        validated(lambda _: file.check_reach(horizon), file.document, name)
        if horizon.start_unix_ms and (start := start_of_file(file)):
            _check_dates(name, file, start, horizon)


def _check_dates(name: str, file: OwnFile, start: datetime, horizon: Brief) -> None:
    """Only an operator's own code knows which lists of its format are series."""
    first = validated(lambda _: file.first_open_period(horizon), file.document, name)
    periods = periods_of(name, file) if file.solver in ("pypsa", model_file.SOLVER) else 0
    if 0 < periods < first + horizon.periods - horizon.from_period:
        end = time_text(start + periods * horizon.period_ms * MS)
        raise InputError(name, "", f"has no data from {end}, and the horizon goes on")
