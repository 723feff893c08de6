"""Placing an area's file in time: from its own series to those of a run's horizon."""

from datetime import datetime

import numpy as np

from tieline.common.arrays import Ints
from tieline.common.forgotten_outages import FORGOTTEN
from tieline.study.area_file import AreaFile, Outage, RenewableGenerator
from tieline.study.errors import InputError
from tieline.study.times import MS, periods_to_midnight, start_of, time_text
from tieline.v1 import border_pb2


def place(name: str, file: AreaFile, brief: border_pb2.Brief, *, rolled: bool) -> AreaFile:
    """Return the file with one number for each of the run's periods, and outages by period.

    A file must reach over all the periods that the run may change: no forecast is ever made up.
    One without `start` is a typical profile, and is laid on every horizon as it is, unless the
    brief aligns it to the day.
    `rolled` says that the horizon continues an earlier one.
    """
    lead = 0 if file.start else periods_to_midnight(brief)
    if file.start is None and not (file.outages or file.recorded_outages or lead):
        return file
    source = f"areas/{name}.json"
    offset = _offset(source, file, brief)
    _check_outages_known(source, file, brief)
    outages = {
        unit: [_by_period(source, unit, o, file, brief, rolled) for o in file.outages_of(unit)]
        for unit in file.thermal_generators
    }
    periods = np.clip(np.arange(brief.periods) + offset, 0, file.time_periods - 1)
    placed = {"start": start_of(brief), "outages": outages, "recorded_outages": {}}
    return _at(file, np.roll(periods, lead)).model_copy(update=placed)


def _offset(source: str, file: AreaFile, brief: border_pb2.Brief) -> int:
    """Which of the file's periods is the run's period 0."""
    start, period = start_of(brief), brief.period_ms * MS
    if file.start is None or start is None:
        if file.time_periods != brief.periods:
            reason = f"is {file.time_periods}, but a run without times needs {brief.periods}"
            raise InputError(source, "time_periods", reason)
        return 0
    offset, rest = divmod(start - file.start, period)
    if rest:
        raise InputError(source, "start", "is not the beginning of one of the grid's periods")
    if offset + brief.from_period < 0 or offset + brief.periods > file.time_periods:
        needed = _span(start + brief.from_period * period, start + brief.periods * period)
        reason = f"{time_text(file.start)} and {file.time_periods} periods do not cover {needed}"
        raise InputError(source, "start", f"{reason}: load a forecast that does")
    return offset


def _check_outages_known(source: str, file: AreaFile, brief: border_pb2.Brief) -> None:
    """The last period that a run keeps counts too, since a unit may return from an outage in it."""
    start, period = start_of(brief), brief.period_ms * MS
    for span in file.recorded_outages.get(FORGOTTEN, ()):
        if start and isinstance(span.since, datetime) and isinstance(span.until, datetime):
            begins = start + max(brief.from_period - 1, 0) * period
            if begins < span.until and span.since < start + brief.periods * period:
                reason = f"those from {_span(span.since, span.until)} are no longer kept"
                raise InputError(
                    source, "recorded_outages", f"{reason}, so those hours cannot be planned again"
                )


def _span(begins: datetime, ends: datetime) -> str:
    return f"{time_text(begins)} to {time_text(ends)}"


def _by_period(
    source: str, unit: str, outage: Outage, file: AreaFile, brief: border_pb2.Brief, rolled: bool
) -> Outage:
    """A unit is out for the whole of any period that its outage touches."""
    start, length = start_of(brief) or file.own_start(), brief.period_ms * MS
    counted_from = outage.counted_from or file.start

    def period(moment: int | datetime, *, later: bool) -> int:
        if isinstance(moment, datetime) and start:
            whole, rest = divmod(moment - start, length)
        elif isinstance(moment, datetime):
            raise InputError(source, f"outages.{unit}", "has a time, but the run has none")
        elif start and counted_from:
            whole, rest = divmod(counted_from - start, length)
            whole += moment
        else:
            # Periods with no date are laid on every horizon. But an outage with no end that began
            # in an earlier horizon must not begin anew in each.
            return 0 if rolled and outage.until is None else moment + periods_to_midnight(brief)
        return max(whole + (later and bool(rest)), 0)

    until = None if outage.until is None else period(outage.until, later=True)
    return outage.model_copy(update={"since": period(outage.since, later=False), "until": until})


def _at(file: AreaFile, periods: Ints) -> AreaFile:
    farms = {
        name: RenewableGenerator.model_construct(
            power_output_minimum=farm.power_output_minimum[periods],
            power_output_maximum=farm.power_output_maximum[periods],
        )
        for name, farm in file.renewable_generators.items()
    }
    network = file.network
    if network:
        lines = {
            name: line.model_copy(update={"limit_mw": line.limit_mw[periods]})
            for name, line in network.lines.items()
        }
        network = network.model_copy(update={"lines": lines})
    series = {"demand": file.demand[periods], "reserves": file.reserves[periods]}
    rest = {"time_periods": len(periods), "renewable_generators": farms, "network": network}
    return file.model_copy(update=series | rest)
