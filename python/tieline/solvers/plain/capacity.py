"""Output and reserve within the capacity that is committed: (17), (18) and (21) to (23).

The start-up and shut-down limits follow Gentile, Morales-España and Ramos, A tight MIP formulation
of the unit commitment problem with start-up and shut-down constraints, 2017,
doi:10.1007/s13675-016-0066-y. Knueven et al. extend them to each segment of the cost curve, and
along the ramps that follow a start and lead to a stop.
"""

from dataclasses import dataclass

import numpy as np

from tieline.common.arrays import Floats, Ints
from tieline.solvers.builder import Builder
from tieline.solvers.plain.headroom import headroom
from tieline.solvers.plain.status import Status
from tieline.solvers.problem import Unit


@dataclass(frozen=True)
class Output:
    """Variables in MW."""

    segments: Ints  # [segment, period]: they sum to the output above the minimum
    reserve: Ints  # [period]


def add_output(builder: Builder, unit: Unit, status: Status) -> Output:
    """Add a unit's output and reserve. The curve is convex, so its segments fill in order."""
    periods = len(status.on)
    widths_mw = np.diff(unit.curve_mw)[:, None]
    slopes = np.diff(unit.curve_cost)[:, None] / widths_mw
    if unit.cost_factor is not None:
        slopes = slopes * unit.cost_factor
    output = Output(
        segments=builder.variables((len(slopes), periods), 0, widths_mw, slopes),
        reserve=builder.variables(periods, 0, headroom(unit).full_mw),
    )
    _limit_segments(builder, unit, status, output)
    _limit_output_plus_reserve(builder, unit, status, output)
    _limit_output_before_a_stop(builder, unit, status, output)
    return output


def _limit_segments(builder: Builder, unit: Unit, status: Status, output: Output) -> None:
    room = headroom(unit)
    bounds_mw = zip(unit.curve_mw[:-1], unit.curve_mw[1:], strict=True)
    for segment, (low_mw, high_mw) in zip(output.segments, bounds_mw, strict=True):
        first_mw, last_mw = np.clip([room.first_mw, room.last_output_mw], low_mw, high_mw)
        eased_mw = np.clip(room.first_mw + room.head_start_mw, low_mw, high_mw) - first_mw
        for cuts_mw in _cuts(unit, high_mw - first_mw, high_mw - last_mw):
            _limit(builder, status, segment, high_mw - low_mw, *cuts_mw, eased_mw)


def _limit_output_plus_reserve(
    builder: Builder, unit: Unit, status: Status, output: Output
) -> None:
    room = headroom(unit)
    loaded = np.vstack([output.segments, output.reserve])
    for start_cut_mw, stop_cut_mw in _cuts(
        unit, room.full_mw - room.first_mw, room.full_mw - room.last_mw
    ):
        start_cuts_mw = _fading(start_cut_mw, unit.ramp_up_mw, max(unit.min_up_periods - 1, 1))
        _limit(
            builder, status, loaded, room.full_mw, start_cuts_mw, stop_cut_mw, room.head_start_mw
        )
    if unit.available_mw is not None:
        derated = unit.available_mw < unit.maximum_mw
        rows = builder.rows(int(derated.sum()), upper=0)
        builder.add(rows, loaded[:, derated])
        builder.add(rows, status.on[derated], unit.minimum_mw - unit.available_mw[derated])


def _limit_output_before_a_stop(
    builder: Builder, unit: Unit, status: Status, output: Output
) -> None:
    """Tighten the relaxation. Reserve need not ramp down, so this bounds the output alone."""
    room = headroom(unit)
    stop_cuts_mw = _fading(
        room.full_mw - room.last_output_mw, unit.ramp_down_mw, unit.min_up_periods
    )
    if len(stop_cuts_mw) > 1:
        periods_left = unit.min_up_periods - len(stop_cuts_mw)
        start_cuts_mw = _fading(room.full_mw - room.first_mw, unit.ramp_up_mw, periods_left)
        _limit(
            builder,
            status,
            output.segments,
            room.full_mw,
            start_cuts_mw,
            stop_cuts_mw,
            room.head_start_mw,
        )


def _limit(
    builder: Builder,
    status: Status,
    amounts: Ints,
    full_mw: float,
    start_cuts_mw: Floats | float,
    stop_cuts_mw: Floats | float,
    head_start_mw: float,
) -> None:
    """sum(amounts[t]) <= full * on[t] - start_cuts[i] * start[t-i] - stop_cuts[j] * stop[t+1+j]

    Cuts may add up like this only if no two apply at once, as when there are at most as many of
    them as the minimum up time has periods. Those of a start in period 0 are less by a head start.
    """
    rows = builder.rows(len(status.on), upper=0)
    builder.add(rows, amounts)
    builder.add(rows, status.on, -full_mw)
    builder.add_lagged(rows, status.start, np.arange(np.size(start_cuts_mw)), start_cuts_mw)
    builder.add_lagged(rows, status.stop, -1 - np.arange(np.size(stop_cuts_mw)), stop_cuts_mw)
    if head_start_mw:
        eased_mw = np.atleast_1d(np.minimum(start_cuts_mw, head_start_mw))
        builder.add_lagged(rows, status.start[:1], np.arange(len(eased_mw)), -eased_mw)


def _cuts(unit: Unit, start_cut_mw: float, stop_cut_mw: float) -> list[tuple[float, float]]:
    """Return the cuts for each row needed. A run of one period takes only the larger of the two."""
    if unit.min_up_periods > 1 or min(start_cut_mw, stop_cut_mw) == 0:
        return [(start_cut_mw, stop_cut_mw)]
    return [
        (start_cut_mw, max(stop_cut_mw - start_cut_mw, 0)),
        (max(start_cut_mw - stop_cut_mw, 0), stop_cut_mw),
    ]


def _fading(cut_mw: float, ramp_mw: float, periods: int) -> Floats:
    """Return what is left of a cut after 0, 1, ... periods of ramping, for at most `periods`."""
    cuts_mw = cut_mw - ramp_mw * np.arange(periods, dtype=np.float64)
    return cuts_mw[cuts_mw > 0]
