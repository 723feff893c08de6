"""Pyomo writes `coal[-1]` as `coal(_1)`, and PuLP writes `coal_-1` as `coal__1`.

Such a name is read as period 1 of a series of its own, and plans have it so. Only a new day needs
to know that it comes before `coal(0)`.
"""

from collections.abc import Collection, Mapping
from dataclasses import replace

from tieline.adapter.model_file.reading import PERIOD, NamedMatrix
from tieline.adapter.model_file.shape import Shape


def with_signs(shape: Shape, declared: Collection[str], levels: Collection[str]) -> NamedMatrix:
    """The model with those variables in their series. A `declared` series is what it says."""
    numbered = dict(shape.named.numbered)
    for name, earlier in shape.named.numbered.items():
        series = name.replace("_" + PERIOD, PERIOD)
        if name in declared or series not in numbered or not _precedes(shape, name, series):
            continue
        # A level's first value stays its opening, unless a balance leads there.
        opens = series in levels and shape.opens_periods(series)
        if not opens or shape.balances(earlier.get(1), numbered[series][0]):
            del numbered[name]
            numbered[series] = {-n: variable for n, variable in earlier.items()} | numbered[series]
    return replace(shape.named, numbered=numbered)


def _precedes(shape: Shape, name: str, series: str) -> bool:
    """Other signs become underscores too, so `x(a__1)` may be `x["a+", 1]`, which has a 0 or
    has a part in the last period."""
    earlier, later = shape.named.numbered[name], shape.named.numbered[series]
    if min(later) != 0 or 0 in earlier:
        return False
    return f"(_{PERIOD}" in name or (f"__{PERIOD}" in name and not _ends_the_day(shape, earlier))


def _ends_the_day(shape: Shape, variables: Mapping[int, int]) -> bool:
    """Whether the one with the last period's number shares a row with that period. A minimum time
    of a whole day reaches back by that number too."""
    last, numbered = shape.numbers[-1], shape.named.numbered
    if max(variables) > last + 1 and shape.numbers[0] == 0:
        return False
    others = {v for row in shape.rows(variables.get(last)) for v in shape.terms(row)}
    names = {shape.names[v] for v in others if shape.number_of.get(v) == last}
    return any(0 in numbered[n] or not (f"(_{PERIOD}" in n or f"__{PERIOD}" in n) for n in names)
