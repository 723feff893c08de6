"""Pyomo writes `coal[-1]` as `coal(_1)`, and PuLP writes `coal_-1` as `coal__1`.

Such a name is read as period 1 of a series of its own, and plans have it so. Only a new day needs
to know that it comes before `coal(0)`.
"""

from collections.abc import Collection
from dataclasses import replace
from functools import cache

from tieline.adapter.model_file.reading import NamedMatrix
from tieline.adapter.model_file.shape import Shape
from tieline.common.name_pattern import PERIOD


def with_signs(shape: Shape, declared: Collection[str], levels: Collection[str]) -> NamedMatrix:
    """The model with those variables in their series. A `declared` series is what it says."""
    numbered = dict(shape.named.numbered)
    for name, earlier in shape.named.numbered.items():
        series = _series_of(shape, name)
        if name in declared or series not in numbered or not _precedes(shape, name, series):
            continue
        # A level's first value stays its opening, unless a balance leads there.
        opens = series in levels and shape.opens_periods(series)
        if not opens or shape.balances(earlier.get(1), numbered[series].get(0)):
            del numbered[name]
            numbered[series] = {-n: variable for n, variable in earlier.items()} | numbered[series]
    return replace(shape.named, numbered=numbered)


def _series_of(shape: Shape, name: str) -> str:
    """The series that this one may precede by its name, or else "". There is no -0."""
    series, numbered = name.replace("_" + PERIOD, PERIOD), shape.named.numbered
    return series if _looks_signed(name) and 0 not in numbered[name] and series in numbered else ""


def _looks_signed(name: str) -> bool:
    return f"(_{PERIOD}" in name or f"__{PERIOD}" in name


def _precedes(shape: Shape, name: str, series: str) -> bool:
    """Other signs become underscores too, so `x(a__1)` may be `x["a+", 1]`. The rows tell."""
    if min(shape.named.numbered[series]) == 0 and (
        f"(_{PERIOD}" in name or not _ends_the_day(shape, name, series)
    ):
        return True
    return _counts_down(shape, name, series)


def _ends_the_day(shape: Shape, name: str, series: str) -> bool:
    """Whether the one with the last period's number shares a row with that period.

    A long minimum time reaches back by that number too, but by way of the series' number 0.
    """
    last, numbered = shape.numbers[-1], shape.named.numbered
    if max(numbered[name]) > last + 1 and shape.numbers[0] == 0:
        return False
    rows = shape.rows(numbered[name].get(last)).keys() - shape.rows(numbered[series][0])
    others = {v for row in rows for v in shape.terms(row)}
    names = {shape.names[v] for v in others if shape.number_of.get(v) == last}
    return any(0 in numbered[n] or not _looks_signed(n) for n in names)


def _counts_down(shape: Shape, name: str, series: str) -> bool:
    """Whether its rows recur a period later with its numbers lower by one, and the others higher.

    Only those count that have a period, and whose variables all have a successor.
    """
    numbered = shape.named.numbered
    rows = {row for variable in numbered[name].values() for row in shape.rows(variable)}
    own = {frozenset(shape.terms(row)) for row in rows}
    known = own | {frozenset(shape.terms(row)) for row in shape.rows(numbered[series].get(0))}

    @cache
    def signed(variable: int) -> tuple[str, int]:
        number, preceded = shape.number_of[variable], _series_of(shape, shape.names[variable])
        return (preceded, -number) if preceded else (shape.names[variable], number)

    def successor(variable: int) -> int | None:
        if variable not in shape.number_of:
            return variable
        each, number = signed(variable)
        return numbered[shape.names[variable] if number < -1 else each].get(abs(number + 1))

    def has_period(variable: int) -> bool:
        return variable in shape.number_of and signed(variable)[1] in shape.numbers

    moved = (frozenset(map(successor, row)) for row in own if any(map(has_period, row)))
    later = [row for row in moved if None not in row]
    # A first balance lacks the level before, or has a variable without a number in its place.
    return bool(later) and all(
        row in known or any(other >= row & shape.number_of.keys() for other in known)
        for row in later
    )
