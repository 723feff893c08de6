"""Pyomo writes `coal[-1]` as `coal(_1)`, and PuLP writes `coal_-1` as `coal__1`.

Such a name is read as period 1 of a series of its own, and plans have it so. Only a new day needs
to know that it comes before `coal(0)`.
"""

from collections.abc import Collection
from dataclasses import replace

from tieline.adapter.model_file.reading import PERIOD, NamedMatrix
from tieline.adapter.model_file.shape import Shape


def with_signs(shape: Shape, declared: Collection[str]) -> NamedMatrix:
    """The model with those variables in their series. A `declared` series is what it says."""
    numbered = dict(shape.named.numbered)
    for name, earlier in shape.named.numbered.items():
        series = name.replace("_" + PERIOD, PERIOD)
        if name not in declared and series in numbered and _precedes(shape, name, series):
            del numbered[name]
            numbered[series] = {-n: variable for n, variable in earlier.items()} | numbered[series]
    return replace(shape.named, numbered=numbered)


def _precedes(shape: Shape, name: str, series: str) -> bool:
    """Other signs become underscores too, so `x(a__1)` may be `x["a+", 1]`, which has a 0 or
    goes on to the last period."""
    earlier, later = shape.named.numbered[name], shape.named.numbered[series]
    if min(later) != 0 or 0 in earlier:
        return False
    if shape.opens_periods(series):  # Its opening is its first value, and must stay that.
        return False
    return f"(_{PERIOD}" in name or (f"__{PERIOD}" in name and shape.numbers[-1] not in earlier)
