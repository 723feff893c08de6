"""The periods that a component's recorded outages touch."""

from datetime import datetime, timedelta

import numpy as np

from tieline.adapter import Area
from tieline.adapter.pypsa.file import NetworkFile
from tieline.common.arrays import Bools
from tieline.study.outages import Outage


def out_periods(file: NetworkFile, area: Area, name: str) -> Bools:
    """The open periods that a component's outages touch."""
    out, period = np.zeros(area.periods, bool), np.arange(area.periods)
    for outage in file.recorded_outages.get(name, ()):
        since, until = (_periods_to(m, outage, file, area) for m in (outage.since, outage.until))
        out |= (period + 1 > since) & (period < until)
    return out


def outages_before(file: NetworkFile, area: Area, name: str, periods: int) -> list[range]:
    """The same of so many periods before the open ones, counted from the first of those."""
    touched = []
    for outage in file.recorded_outages.get(name, ()):
        ends = [periods + _periods_to(m, outage, file, area) for m in (outage.since, outage.until)]
        since, until = np.clip(ends, 0, periods)
        touched.append(range(int(since), int(np.ceil(until))))
    return touched


def _periods_to(
    moment: int | datetime | None, outage: Outage, file: NetworkFile, area: Area
) -> float:
    """From the first open period. A run without times goes by the file's, if that has any."""
    length = timedelta(hours=area.period_hours)
    start = area.start or (file.start and file.start + area.from_period * length)
    if isinstance(moment, int):
        if not (start and (counted_from := outage.counted_from or file.start)):
            return moment - area.from_period
        moment = counted_from + moment * length
    return (moment - start) / length if moment and start else np.inf
