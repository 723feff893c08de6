"""Ramp limits on the output above the minimum: (8), (9), (19) and (20).

The rows are scaled by the unit's status, as in Damci-Kurt, Küçükyavuz, Rajan and Atamtürk,
A polyhedral study of production ramping, 2016, doi:10.1007/s10107-015-0919-9.
"""

from tieline.solvers.builder import Builder
from tieline.solvers.plain.capacity import Output
from tieline.solvers.plain.headroom import headroom
from tieline.solvers.plain.status import Status, trip
from tieline.solvers.problem import Unit


def add_ramps(builder: Builder, unit: Unit, status: Status, output: Output) -> None:
    """Add the ramp rows that a unit's capacity does not already imply."""
    full_mw = headroom(unit).full_mw
    if unit.ramp_up_mw < full_mw:
        _add_ramp_up(builder, unit, status, output)
    if unit.ramp_down_mw < full_mw:
        _add_ramp_down(builder, unit, status, output)
    if unit.initially_on:
        _add_initial_ramps(builder, unit, status, output)
    if unit.initial_most_mw is not None:  # Its rise and its fall count from the same output.
        row = builder.rows((), upper=0)
        builder.add(row, output.reserve[0])
        builder.add(row, status.on[0], -min(unit.ramp_up_mw + unit.ramp_down_mw, full_mw))


def _add_ramp_up(builder: Builder, unit: Unit, status: Status, output: Output) -> None:
    """The rise plus the reserve is within the ramp, or within the start-up limit at a start."""
    rows = builder.rows(len(status.on) - 1, upper=0)
    builder.add(rows, output.segments[:, 1:])
    builder.add(rows, output.reserve[1:])
    builder.add(rows, output.segments[:, :-1], -1)
    builder.add(rows, status.on[1:], -unit.ramp_up_mw)
    builder.add(rows, status.start[1:], unit.ramp_up_mw - headroom(unit).first_mw)


def _add_ramp_down(builder: Builder, unit: Unit, status: Status, output: Output) -> None:
    """The fall is within the ramp, or within the shut-down limit at a stop, or is a trip."""
    rows = builder.rows(len(status.on) - 1, upper=trip(unit)[1:] * headroom(unit).full_mw)
    builder.add(rows, output.segments[:, :-1])
    builder.add(rows, output.segments[:, 1:], -1)
    builder.add(rows, status.on[:-1], -unit.ramp_down_mw)
    builder.add(rows, status.stop[1:], unit.ramp_down_mw - headroom(unit).last_output_mw)


def _add_initial_ramps(builder: Builder, unit: Unit, status: Status, output: Output) -> None:
    """A unit that stays on in period 0 is within a ramp of its initial output."""
    least_mw, most_mw = unit.initial_above_mw
    rise = builder.rows((), upper=0)
    builder.add(rise, output.segments[:, 0])
    builder.add(rise, output.reserve[0])
    builder.add(rise, status.on[0], -(most_mw + unit.ramp_up_mw))

    fall = builder.rows((), lower=0)
    builder.add(fall, output.segments[:, 0])
    builder.add(fall, status.on[0], -(least_mw - unit.ramp_down_mw))
