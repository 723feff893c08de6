"""Placing an area's file in time: from its own series to those of a run's horizon."""

from collections.abc import Iterator
from datetime import datetime
from typing import TypeVar

import numpy as np

from tieline.common.arrays import Bools, Ints
from tieline.common.forgotten_outages import FORGOTTEN
from tieline.study.area_file import AreaFile, RenewableGenerator
from tieline.study.errors import FieldError, InputError
from tieline.study.fields import Model
from tieline.study.network import Line, Network
from tieline.study.outages import Outage, midnights
from tieline.study.series import at_periods
from tieline.study.store import Store
from tieline.study.timeline import Timeline, since_midnight_ms
from tieline.study.times import MS, start_of, time_text, unix_ms
from tieline.v1 import border_pb2

Item = TypeVar("Item", bound=Model)


def place(name: str, file: AreaFile, brief: border_pb2.Brief) -> AreaFile:
    """Return the file with one number for each of the run's periods, and outages by period.

    A file must reach over all the periods that the run may change: no forecast is ever made up.
    """
    is_later_in_the_day = bool(since_midnight_ms(brief))
    if not (file.start or file.outages or file.recorded_outages or is_later_in_the_day):
        return file
    source = f"areas/{name}.json"
    periods = _periods(source, file, brief)
    _check_outages_known(source, file, brief)
    outages, equipment = {}, file.equipment()
    for unit in filter(file.outages_of, equipment):
        dated = _dated(file.outages_of(unit), file, brief)
        outages[unit] = [_by_period(source, unit, outage, file, brief) for outage in dated]
    placed = {"start": start_of(brief), "outages": outages, "recorded_outages": {}}
    file = at_periods(file, periods).model_copy(update=placed | {"time_periods": len(periods)})
    file = _taken_out(file)
    if network := file.network:
        out = {name: file.out(name) for name in outages if isinstance(equipment[name], Line)}
        file = file.model_copy(update={"network": _opened(source, network, out, brief)})
    return file


def outages_before(
    area: str, unit: str, file: AreaFile, brief: border_pb2.Brief, periods: int
) -> list[range]:
    """Those of so many periods before the horizon that its outages touch. The first is 0."""
    earlier = border_pb2.Brief(
        period_ms=brief.period_ms, start_unix_ms=brief.start_unix_ms - periods * brief.period_ms
    )
    touched = []
    for outage in _dated(file.outages_of(unit), file, brief):
        if isinstance(outage.since, datetime) or outage.counted_from or file.start:
            placed = _by_period(f"areas/{area}.json", unit, outage, file, earlier)
            assert isinstance(placed.since, int)
            assert isinstance(placed.until, int | None)
            touched.append(range(periods)[placed.since : placed.until])
    return touched


def _periods(source: str, file: AreaFile, brief: border_pb2.Brief) -> Ints:
    """Which of the file's periods each of the run's is."""
    start, period = start_of(brief), brief.period_ms * MS
    if start is None:
        if file.time_periods != brief.periods:
            reason = f"is {file.time_periods}, but a run without times needs {brief.periods}"
            raise InputError(source, "time_periods", reason)
        return np.arange(brief.periods)
    timeline = Timeline.of(file.start, file.time_periods, brief)
    if file.start and (brief.start_unix_ms - unix_ms(file.start)) % brief.period_ms:
        raise InputError(source, "start", "is not the beginning of one of the grid's periods")
    if file.start and timeline.gap():
        needed = _span(start + brief.from_period * period, start + brief.periods * period)
        reason = f"{time_text(file.start)} and {file.time_periods} periods do not cover {needed}"
        raise InputError(source, "start", f"{reason}: load a forecast that does")
    if (gap := timeline.gap()) and (field := file.first_varying_series()):
        raise InputError(
            source, field, f"{gap}: give the file a start, and series that cover the run"
        )
    return timeline.locate()[0]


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


def _dated(outages: list[Outage], file: AreaFile, brief: border_pb2.Brief) -> Iterator[Outage]:
    """Periods that have no date count from midnight, and recur every day.

    A gateway dates each outage without an end, in a file or in a scenario's patch.
    """
    for outage in outages:
        has_date = (outage.counted_from or file.start) and (start_of(brief) or file.own_start())
        if not outage.daily and (
            isinstance(outage.since, datetime) or has_date or not brief.start_unix_ms
        ):
            yield outage
        else:
            for midnight in midnights(outage, brief):
                yield outage.model_copy(update={"counted_from": midnight})


def _by_period(
    source: str, unit: str, outage: Outage, file: AreaFile, brief: border_pb2.Brief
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
            return moment
        return max(whole + (later and bool(rest)), 0)

    until = None if outage.until is None else period(outage.until, later=True)
    return outage.model_copy(update={"since": period(outage.since, later=False), "until": until})


def _taken_out(file: AreaFile) -> AreaFile:
    """Write the outages into the series. Only a thermal unit has rules for going out."""
    farms, stores = dict(file.renewable_generators), dict(file.storage)
    for name, item in file.equipment().items():
        if not file.outages.get(name):
            continue
        if isinstance(item, RenewableGenerator):
            fields = "power_output_minimum", "power_output_maximum"
            farms[name] = _zeroed(item, file.out(name), *fields)
        elif isinstance(item, Store):
            stores[name] = _zeroed(item, file.out(name), "charge_mw", "discharge_mw")
    return file.model_copy(update={"renewable_generators": farms, "storage": stores})


def _opened(
    source: str, network: Network, out: dict[str, Bools], brief: border_pb2.Brief
) -> Network:
    """Take lines out of service, in the periods that the run may change."""
    if not out:
        return network
    lines, is_open = dict(network.lines), np.arange(brief.periods) >= brief.from_period
    for name, closed in zip(network.lines, network.in_service(), strict=True):
        if name in out:
            in_service = 1.0 * (closed & ~(out[name] & is_open))
            lines[name] = lines[name].model_copy(update={"in_service": in_service})
    network = network.model_copy(update={"lines": lines})
    try:
        network.check_connected()
    except FieldError as error:
        reason = f"split the network: `in_service` of line {error.path[1]} {error}"
        raise InputError(source, "outages", reason) from None
    return network


def _zeroed(item: Item, out: Bools, *fields: str) -> Item:
    return item.model_copy(update={field: getattr(item, field) * ~out for field in fields})
