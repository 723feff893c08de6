"""The numbers of a task, which comes from another party's machine.

Compiled code checks no index, and on some numbers a solver's loops would never end.
"""

from collections.abc import Iterator

import numpy as np
from google.protobuf.message import Message

from tieline.common.engine_error import EngineError
from tieline.study.meshed import meshed_ties
from tieline.v1.border_pb2 import Brief, Task

_BY_PERIOD = {"net_weights", "margins_mw", "draw_multipliers", "low_draw_mw", "high_draw_mw"}
_ROWS_OF_PERIODS = {"shifts", "edges_mw"}  # All other lists of numbers are tables.
_MAY_BE_INFINITE = {"search_seconds", "attained_residual", "least_unit_mw"}
_OPTIONAL = {
    "proposed_prices",
    "confirm.bound_multipliers",
    "confirm.trial_premiums",
    "fix.descent",
    "fix.descent.response",
    "keep.terms",
    "offer.bids",
    "offer.shifts",
}


def check_task(task: Task, brief: Brief) -> None:
    """Raise EngineError unless every part has the size that border.proto gives it."""
    periods = brief.periods - brief.from_period
    rows = len(brief.ties) + len(meshed_ties(brief)) * (not task.HasField("check"))
    optional = _OPTIONAL | ({"bound.multipliers"} if task.bound.attained_residual else set())
    for fault in _faults(task, "", rows, periods, optional):
        raise EngineError(f"the coordinator sent a task whose {fault}")


def _faults(
    message: Message, parent: str, rows: int, periods: int, optional: set[str]
) -> Iterator[str]:
    given = {field.name for field, _ in message.ListFields()}
    for field in message.DESCRIPTOR.fields:
        name, path, value = field.name, parent + field.name, getattr(message, field.name)
        if name not in given and (path in optional or field.containing_oneof):
            continue
        if field.message_type:
            yield from _faults(value, f"{path}.", rows, periods, optional)
        elif field.type in (field.TYPE_DOUBLE, field.TYPE_FLOAT):
            numbers = np.array(value, dtype=float, ndmin=1)
            bad = np.isnan(numbers) if name in _MAY_BE_INFINITE else ~np.isfinite(numbers)
            if (
                name.endswith(("_weights", "premium", "premiums", "_seconds", "_gain", "caution"))
                or name == "typical_price"
            ):
                bad |= numbers < 0
            if bad.any():
                yield f"{path} has {numbers[bad][0]}"
            size = periods if name in _BY_PERIOD else rows * periods
            if name in _ROWS_OF_PERIODS:
                size = max(len(numbers) // periods, 1) * periods
            if name == "response":
                size = periods * rows * (rows + 1) // 2
            if path == "offer.bids.shifts":
                size = len(getattr(message, "edges_mw")) - periods  # noqa: B009
            if field.is_repeated and len(numbers) != size:
                yield f"{path} has {len(numbers)} numbers, and not {size}"
        elif field.is_repeated and max(value, default=0) >= periods:
            yield f"{path} has period {max(value)}, of {periods}"
