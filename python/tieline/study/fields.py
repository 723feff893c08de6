"""The kinds of value that study files hold."""

from contextlib import suppress
from datetime import datetime
from typing import Annotated, Any, ClassVar, Self

import numpy as np
from pydantic import (
    AfterValidator,
    BaseModel,
    BeforeValidator,
    ConfigDict,
    Field,
    PlainValidator,
    ValidationInfo,
)

from tieline.common.arrays import Bools, Floats
from tieline.common.known_fields import unknown_fields
from tieline.study.errors import FieldError
from tieline.study.times import read_time

LARGEST_NUMBER = 1e15  # solvers refuse coefficients beyond this
LARGEST_COUNT = 2**31 - 1
MOST_PERIODS = 100_000  # so that a typing error cannot exhaust memory
LONGEST_NAME_BYTES = 200  # leaves room for a suffix within the usual 255


class Model(BaseModel):
    """Part of a file. No string or boolean passes for a number."""

    model_config = ConfigDict(strict=True, frozen=True, allow_inf_nan=False)

    # pglib-uc repeats each generator's name inside its entry.
    ignored_fields: ClassVar[tuple[str, ...]] = ("name",)

    @classmethod
    def from_document(cls, document: dict[str, Any], **context: Any) -> Self:
        """Read a whole file. Unlike `model_validate`, this refuses unknown fields."""
        cls.check_known(document)
        return cls.model_validate(document, context=context)

    @classmethod
    def check_known(cls, document: dict[str, Any]) -> None:
        """Raise FieldError at the first unknown field, at any depth."""
        for fault in unknown_fields(cls, document):
            raise FieldError(fault.reason, *fault.path)


def forbid(faulty: Bools, reason: str, *path: str | int) -> None:
    """Raise a FieldError that names the first faulty period, if there is one."""
    if faulty.any():
        raise FieldError(f"{reason} in period {faulty.argmax()}", *path)


def check_file_name(name: str) -> str:
    """Areas and scenarios give their names to files and folders."""
    safe = (
        name.isprintable()
        and 0 < len(name.encode()) <= LONGEST_NAME_BYTES
        and not name.startswith(".")
        and not {"/", "\\"} & set(name)
    )
    if not safe:
        raise FieldError(f"{name!r} is not safe as a file name")
    return name


def _check_number(value: object, *path: int) -> None:
    if not isinstance(value, int | float) or isinstance(value, bool):
        raise FieldError("must be a number", *path)
    if not abs(value) <= LARGEST_NUMBER:
        raise FieldError(f"must be a finite number no larger than {LARGEST_NUMBER:g}", *path)


def _series(value: Any, info: ValidationInfo) -> Floats:
    assert info.context is not None, "a series needs the number of periods as context"
    return read_series(value, info.context["periods"])


def read_series(value: Any, periods: int) -> Floats:
    if isinstance(value, dict):
        raise FieldError("must be a number or a list: to change some periods, revise from CSV")
    if not isinstance(value, list):
        _check_number(value)
        return np.full(periods, float(value))
    if len(value) != periods:
        raise FieldError(f"must have one number for each of {periods} periods, not {len(value)}")
    # A plan has a hundred thousand numbers, so look at each in turn only to name a fault.
    if {*map(type, value)} <= {int, float}:
        with suppress(OverflowError):
            if (np.abs(series := np.fromiter(value, float, periods)) <= LARGEST_NUMBER).all():
                return series
    for period, item in enumerate(value):
        _check_number(item, period)
    return np.array(value, dtype=float)


def with_default(value: object, default: float | Floats) -> object:
    """Puts a series' default into each period that has null."""
    if not isinstance(value, list) or None not in value:
        return value
    defaults = np.resize(default, len(value)).tolist()
    return [usual if item is None else item for item, usual in zip(value, defaults, strict=True)]


def _finite_series(value: Any, info: ValidationInfo) -> Floats:
    if isinstance(value, list) and {*map(type, value)} == {float} and np.isfinite(value).all():
        _series([0.0] * len(value), info)  # for its length
        return np.array(value)
    return _series(value, info)


def _not_negative(series: Floats) -> Floats:
    forbid(series < 0, "is negative")
    return series


def _whole(value: object) -> object:
    return int(value) if isinstance(value, float) and value.is_integer() else value


def _flag(value: object) -> bool:
    if value not in (0, 1):
        raise FieldError("must be 0 or 1")
    return bool(value)


def _moment(value: object) -> int | datetime:
    if isinstance(value, str):
        return read_time(value)
    if isinstance(period := _whole(value), int) and not isinstance(period, bool) and period >= 0:
        return period
    raise FieldError("must be a period's number, or a time")


Time = Annotated[datetime, PlainValidator(read_time)]
Moment = Annotated[int | datetime, PlainValidator(_moment)]
Number = Annotated[float, Field(ge=-LARGEST_NUMBER, le=LARGEST_NUMBER)]
Amount = Annotated[float, Field(ge=0, le=LARGEST_NUMBER)]
Positive = Annotated[Number, Field(gt=0)]
Count = Annotated[int, Field(ge=0, le=LARGEST_COUNT), BeforeValidator(_whole)]
Flag = Annotated[bool, PlainValidator(_flag)]
FileName = Annotated[str, AfterValidator(check_file_name)]
Name = Annotated[str, Field(min_length=1)]
# One number, or one a period, in the file; always one a period once read.
Series = Annotated[Floats, PlainValidator(_series)]
AmountSeries = Annotated[Series, AfterValidator(_not_negative)]
FiniteSeries = Annotated[Floats, PlainValidator(_finite_series)]  # of any size
