"""An entry of `limits` in grid.json: an interface, a net position or a flow-based row.

A tie on outage, or an area that has yet to join, counts as zero. A scenario that removes a tie must
remove its weights too. The limits' lists are stored with each version: at 150 ties and 192 periods
there is room for 1.5 million numbers.
"""

from collections.abc import Iterator
from typing import Annotated, Any, Self

from pydantic import Field, PlainValidator, ValidationInfo, model_validator

from tieline.common.arrays import Floats, Ints
from tieline.study.errors import FieldError
from tieline.study.fields import Model, read_series
from tieline.v1 import coordinator_pb2

KINDS = ("ties", "net_exports")


def _compact(value: Any, info: ValidationInfo) -> Floats:
    assert info.context is not None, "a series needs the number of periods as context"
    return read_series(value, info.context["periods"] if isinstance(value, list) else 1)


# A single number is not written out, since a flow-based domain has thousands.
CompactSeries = Annotated[Floats, PlainValidator(_compact)]


class Limit(Model):
    """An upper bound on a weighted sum of ties' flows and areas' net exports."""

    ties: dict[str, CompactSeries] = Field(default_factory=dict)
    net_exports: dict[str, CompactSeries] = Field(default_factory=dict)
    limit_mw: CompactSeries

    @model_validator(mode="after")
    def _check(self) -> Self:
        if not self.ties and not self.net_exports:
            raise FieldError("or net_exports must have a weight", "ties")
        return self

    def lists(self) -> dict[str, Floats]:
        """The series that are given as lists, by their paths within the limit."""
        weights = {f"{k}.{name}": each for k in KINDS for name, each in getattr(self, k).items()}
        series = {"limit_mw": self.limit_mw} | weights
        return {field: each for field, each in series.items() if len(each) > 1}

    def over(self, periods: Ints) -> Self:
        def placed(series: Floats) -> Floats:
            return series[periods] if len(series) > 1 else series

        weights = {k: {name: placed(w) for name, w in getattr(self, k).items()} for k in KINDS}
        return self.model_copy(update={"limit_mw": placed(self.limit_mw), **weights})

    def message(self, name: str) -> coordinator_pb2.Limit:
        message = coordinator_pb2.Limit(name=name, limit_mw=self.limit_mw.tolist())
        for kind in KINDS:
            for key, weights in sorted(getattr(self, kind).items()):
                getattr(message, kind).add(name=key, series=weights.tolist())
        return message


def patch_message(name: str, change: dict[str, Any] | None) -> coordinator_pb2.LimitPatch:
    """One limit's part of a scenario's patch, which has been checked."""

    def numbers(series: Any) -> list[float] | None:
        return series if series is None or isinstance(series, list) else [series]

    if change is None:
        return coordinator_pb2.LimitPatch(limit=coordinator_pb2.Limit(name=name), remove=True)
    limit = coordinator_pb2.Limit(name=name, limit_mw=numbers(change.get("limit_mw")))
    patch = coordinator_pb2.LimitPatch(limit=limit)
    for kind in KINDS:
        setattr(patch, f"remove_{kind}", change.get(kind, {}) is None)
        for key, weights in sorted((change.get(kind) or {}).items()):
            getattr(patch.limit, kind).add(name=key, series=numbers(weights))
    return patch


def lists_in(value: object, *path: str) -> Iterator[tuple[tuple[str, ...], int]]:
    """The path and length of each list in `limits`, before it has been checked."""
    if isinstance(value, list) and len(path) > 2:
        yield path, len(value)
    elif isinstance(value, dict) and len(path) < 4:
        for key, item in value.items():
            if len(path) != 2 or key in Limit.model_fields:
                yield from lists_in(item, *path, key)
