"""Each period's number, from a column whose rows may be longer or shorter than a period."""

from collections import defaultdict
from collections.abc import Mapping
from datetime import datetime, timedelta
from itertools import pairwise, zip_longest
from statistics import fmean

from tieline.study.errors import FieldError
from tieline.study.forecast.clock import Span
from tieline.study.forecast.table import Cell
from tieline.study.forecast.written_times import HOUR, MINUTE


def period_means(
    rows: Mapping[Cell, Span],
    numbers: Mapping[Cell, float],
    start: datetime,
    period: timedelta,
    *,
    is_limit: bool,
) -> dict[int, float]:
    """A row that does not say when it ends lasts for a period, or for its column's least step."""
    order = sorted(rows, key=lambda place: rows[place].begins)
    steps = {a: rows[b].begins - rows[a].begins for a, b in pairwise(order) if not rows[a].ends}
    _check_is_not_coarser(steps, period)
    usual = min([period, *filter(None, steps.values())])
    shares: dict[int, dict[Cell, timedelta]] = defaultdict(dict)
    means = {}
    for place, following in zip_longest(order, order[1:]):
        begins, ends = rows[place].begins, rows[place].ends or rows[place].begins + usual
        if following and rows[following].begins < ends:
            raise FieldError(f"is for a time that line {place.line} has too", str(following))
        if ends - begins == period and not (begins - start) % period:  # as nearly all rows do
            means[(begins - start) // period] = numbers[place]
            continue
        for k in range((begins - start) // period, -((start - ends) // period)):
            shares[k][place] = min(ends - start, (k + 1) * period) - max(begins - start, k * period)
    for k, parts in shares.items():
        if sum(parts.values(), timedelta()) != period:
            reason = f"the rows fill only part of the {period / MINUTE:g} minutes of its period"
            raise FieldError(f"{reason}: give numbers for all of it, or for none", str(min(parts)))
        values, weights = [numbers[at] for at in parts], [part / MINUTE for part in parts.values()]
        # A flow is constant in its period, so it must meet the limit of each part.
        means[k] = min(values) if is_limit or len({*values}) == 1 else fmean(values, weights)
    return means


def _check_is_not_coarser(steps: Mapping[Cell, timedelta], period: timedelta) -> None:
    """An hourly forecast must not change just the first quarter of each hour. A longer step is a
    gap, unless it is repeated, or is whole hours or the only step among shorter periods."""
    gaps, is_short = [*steps.values()], period < HOUR
    for k, (place, gap) in enumerate(steps.items()):
        is_regular = gaps[k : k + 3 - is_short] == [gap] * (3 - is_short)
        is_round = is_short and (not gap % HOUR or (gap < HOUR and len(gaps) == 1))
        if gap > period and (is_regular or is_round):
            longer, own = (gap if gap % HOUR or not is_short else HOUR) / MINUTE, period / MINUTE
            advice = f"give --row-minutes {longer:g} or --row-minutes {own:g}, or each row's end"
            raise FieldError(f"could be for several periods or for one: {advice}", str(place))
