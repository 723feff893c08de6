"""Which areas give alternatives, and how an AlternativeTask is put to a model or to an engine."""

from collections.abc import Sequence
from copy import deepcopy
from dataclasses import replace

import numpy as np

from tieline.area.engines.bidding import limits_mw
from tieline.area.engines.planner import Bids
from tieline.area.engines.search_settings import DEFAULT_SETTINGS, SearchSettings
from tieline.area.engines.terms import TermsReader
from tieline.area.model.inputs import AreaInputs
from tieline.common.arrays import Floats
from tieline.common.solver_interface import Engine
from tieline.solvers.losses import loss_shares
from tieline.solvers.plain.whole_units import Ranges
from tieline.solvers.problem import AreaProblem, TieEnd
from tieline.v1.border_pb2 import AlternativeTask, Answer, Brief


def alternatives_of(
    problem: AreaProblem, settings: SearchSettings
) -> Answer.Alternatives.ValueType:
    """Only a tiny area can solve its whole problem exactly, hundreds of times in a run."""
    is_tiny = _is_tiny(len(problem.units), len(problem.components), problem.periods, settings)
    if not is_tiny or len(problem.load_share) >= settings.offering_buses:
        return Answer.ALTERNATIVES_UNSPECIFIED
    has_one_bus = len({tie.bus for tie in problem.ties}) == 1 and not problem.border
    return Answer.ALTERNATIVES_BY_DRAW if has_one_bus else Answer.ALTERNATIVES_BY_TIE


def alternatives_of_own(engine: Engine, brief: Brief) -> Answer.Alternatives.ValueType:
    """Only its decisions show an operator's model to be tiny, and it may tell its ties apart."""
    units, periods = len(engine.decisions), brief.periods - brief.from_period
    is_tiny = units > 0 and _is_tiny(units, 0, periods, DEFAULT_SETTINGS)
    return Answer.ALTERNATIVES_BY_TIE if is_tiny else Answer.ALTERNATIVES_UNSPECIFIED


def _is_tiny(units: int, stores: int, periods: int, settings: SearchSettings) -> bool:
    size = (units + stores) * min(periods, settings.proven_periods)
    return (
        size <= settings.alternatives_size
        and units <= settings.alternatives_units
        and periods <= settings.alternatives_periods
    )


def ranges_of(task: AlternativeTask, reader: TermsReader) -> Ranges:
    def table(by_tie: Sequence[float], of_draw: Sequence[float]) -> Floats:
        return np.vstack([reader.table(by_tie), of_draw])

    return Ranges(
        table(task.multipliers, task.draw_multipliers),
        table(task.low_mw, task.low_draw_mw),
        table(task.high_mw, task.high_draw_mw),
        task.premium,
    )


def value_of(ranges: Ranges, ties: Sequence[TieEnd], exports_mw: Floats) -> float:
    """What these exports cost at the multipliers, with the premiums."""
    rows_mw = np.vstack([exports_mw, _drawn_mw(ties, exports_mw[: len(ties)]).sum(axis=0)])
    outside_mw = np.abs(rows_mw - rows_mw.clip(ranges.low_mw, ranges.high_mw))
    return float(np.vdot(ranges.multipliers, rows_mw) + ranges.premium * outside_mw.sum())


def as_bids(ranges: Ranges, ties: Sequence[TieEnd], near_mw: Floats) -> tuple[Bids, float]:
    """Return the bids, and what turns an engine's bound into one on cost + `value_of`.

    A bid is for one tie alone. So each tie gets a part of the draw's range, which loses nothing if
    they meet at one bus. The draw can have a price or a range only on ties without losses.
    """
    least_mw, most_mw = limits_mw(ties, ranges.multipliers.shape[1])
    from_mw, to_mw = (mw[:-1].clip(least_mw, most_mw) for mw in (ranges.low_mw, ranges.high_mw))
    widths_mw = to_mw - from_mw
    low_mw, high_mw = (
        from_mw + widths_mw * _share(mw[-1] - from_mw.sum(axis=0), widths_mw.sum(axis=0))
        for mw in (ranges.low_mw, ranges.high_mw)
    )
    multipliers, base_mw = (
        ranges.multipliers[:-1] + ranges.multipliers[-1],
        near_mw.clip(low_mw, high_mw),
    )
    prices = ranges.premium * np.array([1, 0, -1]) - multipliers[..., None]
    bids = Bids(np.dstack([least_mw, low_mw, high_mw, most_mw]), prices, base_mw)
    return bids, float(np.vdot(multipliers, base_mw))


def on_draws(inputs: AreaInputs, ties: Sequence[TieEnd]) -> AreaInputs:
    """The same area, with ties that have no losses or ramps and carry what these ones draw.

    No falling prices for exports state one price for the draw of a tie that flows either way.
    """
    brief, first = deepcopy(inputs.brief), inputs.brief.from_period
    reach_mw = limits_mw(ties, brief.periods - first)
    for tie, low_mw, high_mw in zip(brief.ties, *_drawn_mw(ties, reach_mw), strict=True):
        exports = tie.from_area == inputs.name
        tie.limit_mw[first:] = (high_mw if exports else -low_mw).tolist()
        tie.reverse_limit_mw[first:] = (-low_mw if exports else high_mw).tolist()
        tie.loss_factor, tie.ramp_mw[:] = 0, []
    return replace(inputs, brief=brief)


def from_draws(ties: Sequence[TieEnd], drawn_mw: Floats) -> Floats:
    return np.asarray(drawn_mw / (1 + loss_shares(ties) * np.sign(drawn_mw)))


def _drawn_mw(ties: Sequence[TieEnd], exports_mw: Floats) -> Floats:
    return exports_mw + loss_shares(ties) * np.abs(exports_mw)


def _share(part: Floats, whole: Floats) -> Floats:
    return np.divide(part, whole, out=np.zeros_like(part), where=whole > 0).clip(0, 1)
