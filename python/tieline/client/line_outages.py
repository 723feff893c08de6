"""Whether the outages of an area's lines leave its network in one piece.

One that splits it would have every area's runs refused, so it is rejected as it is stated.
"""

import math
from collections.abc import Collection
from datetime import UTC, timedelta

import numpy as np

from tieline.client import unit_outages
from tieline.client.errors import BadRequestError
from tieline.client.outage_change import Periods
from tieline.client.unit_outages import DAILY, RECORDED, STATED, Document, Outage
from tieline.common.arrays import Bools, Ints
from tieline.study.network import Network
from tieline.study.times import read_time, time_text


def check_connected(file: Document, periods: Periods, suspects: Collection[str]) -> None:
    """For a valid file. It looks only at the times to come in which a suspect line is out."""
    network = Network.model_validate(file["network"], context={"periods": file["time_periods"]})
    clock = _Clock(file, periods)
    stated, recorded = (unit_outages.listed(file, key) for key in (STATED, RECORDED))
    spans = {
        line: [clock.span(o, is_stated=True) for o in stated.get(line, [])]
        + [clock.span(o, is_stated=False) for o in recorded.get(line, [])]
        for line in network.lines
    }
    # The topology repeats or stays after the file's periods, unless another outage begins.
    firsts = {clock.present, clock.file_first, *(s[0] for own in spans.values() for s in own)}
    ahead = np.arange(max(file["time_periods"], clock.day))
    at = np.unique(np.add.outer([max(first, clock.present) for first in firsts], ahead))
    out = np.array([_is_out(own, at) for own in spans.values()])
    closed = network.in_service()[:, clock.in_file(at)] & ~out
    for place, line in enumerate(network.lines):
        if line in suspects:
            topologies, firsts_of = np.unique(closed[:, out[place]], axis=1, return_index=True)
            for k in np.argsort(firsts_of):
                for bus in network.cut_off_without(line, topologies[:, k]):
                    when = clock.when(at[out[place]][firsts_of[k]])
                    raise BadRequestError(
                        f"{line}: is the only path to bus {bus} {when}, so its outage would split "
                        "the network: end another line's outage, or revise the file instead"
                    )


# An outage's first period, the one after its last, and after how many it recurs, or 0.
_Span = tuple[int, float, int]


def _is_out(spans: list[_Span], at: Ints) -> Bools:
    out = np.zeros(len(at), np.bool_)
    for first, end, cycle in spans:
        since = (at - first) % cycle if cycle else at - first
        out |= (since >= 0) & (since < end - first)
    return out


class _Clock:
    """Numbers the periods as the horizon does."""

    def __init__(self, file: Document, periods: Periods) -> None:
        self._file, self._length = file, timedelta(minutes=periods.minutes or 60)
        self._start = periods.start or (read_time(file["start"]) if file.get("start") else None)
        self.day, self.present, self._midnight = math.ceil(timedelta(days=1) / self._length), 0, 0.0
        if self._start:
            first = (periods.first_start or self._start).astimezone(UTC)
            self._midnight = self._place(time_text(first.replace(hour=0, minute=0, second=0)))
        if periods.present:
            self.present = math.floor(self._place(time_text(periods.present)))
        self.file_first = round(self._place(file["start"]) if file.get("start") else self._midnight)

    def _place(self, time: str) -> float:
        return (read_time(time) - self._start) / self._length if self._start else math.inf

    def span(self, outage: Outage, *, is_stated: bool) -> _Span:
        counted_from = outage.get("counted_from") or self._file.get("start")
        is_daily = outage.get(DAILY) or (is_stated and not counted_from and outage.get("until"))
        is_daily = bool(is_daily and self._start and not isinstance(outage["from"], str))
        origin = self._place(counted_from) if counted_from and not is_daily else self._midnight
        first, end = (
            self._place(moment) if isinstance(moment, str) else origin + moment
            for moment in (outage["from"], outage.get("until") or math.inf)
        )
        if not math.isfinite(first):  # It has a time, and the study none.
            return 0, 0, 0
        return math.floor(first), np.ceil(end), self.day * is_daily

    def in_file(self, at: Ints) -> Ints:
        count = self._file["time_periods"]
        cycle = math.ceil(count / self.day) * self.day
        places = at - self.file_first
        return (places if self._file.get("start") else places % cycle).clip(0, count - 1)

    def when(self, period: int) -> str:
        if not self._start:
            return f"in period {period}"
        return f"at {time_text(self._start + int(period) * self._length)}"
