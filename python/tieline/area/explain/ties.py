"""What holds each of an area's ties where it is."""

import numpy as np

from tieline.area.explain.congestion import congestion
from tieline.area.explain.facts import TieState, figure, known
from tieline.area.explain.published import Border, Published

_REACHED_MW = 0.5
_REACHED_SHARE = 0.99  # Settled flows lie a little inside a limit. The control room has this too.


def tie_states(published: Published, period: int) -> list[TieState]:
    """A run's limits hold nothing in the periods that it keeps."""
    is_kept = period < published.brief.from_period
    return [
        TieState(
            name,
            border.neighbour,
            figure(border.export_mw[period]),
            known(border.own_per_mwh[period]),
            known(border.neighbours_per_mwh[period]),
            None if is_kept else _held_by(border, period),
            known(congestion(border, published.period_hours).income[period]),
        )
        for name, border in published.borders.items()
    ]


def _reached_mw(limit_mw: float) -> float:
    return min(_REACHED_SHARE * limit_mw, limit_mw - _REACHED_MW)


def _held_by(border: Border, t: int) -> str | None:
    tie, (import_mw, export_mw) = border.tie, border.limits_mw(t)
    if import_mw == export_mw == 0:
        return "outage"
    if not -_reached_mw(import_mw) < border.export_mw[t] < _reached_mw(export_mw):
        return "limit"
    if tie.ramp_mw:
        first_mw = tie.flow_t0_mw if tie.HasField("flow_t0_mw") else np.nan
        room_mw = np.array(tie.ramp_mw) - np.abs(np.diff(border.flow_mw, prepend=first_mw))
        if (room_mw[t : t + 2] <= _REACHED_MW).any():  # into the period, or out of it
            return "ramp"
    return None
