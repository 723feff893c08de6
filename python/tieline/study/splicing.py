"""One file for a stretch of time in which several were in force, each for its own periods."""

from itertools import pairwise
from typing import Any

import numpy as np

from tieline.study.area_file import AreaFile
from tieline.study.fields import Model
from tieline.study.outages import Outage

_APART = "outages", "recorded_outages", "initial_state", "initial_mwh", "final_mwh"


class _DifferentError(Exception):
    pass


def spliced(earlier: AreaFile, later: AreaFile, period: int) -> AreaFile | None:
    """The earlier's start, and the later's series, outages and final levels from a period on.

    Both are placed on one horizon. It is None if they differ in anything else, such as a unit's
    cost, since no file can say that for some periods only.
    """
    try:
        file: AreaFile = _joined(earlier, later, period)
    except _DifferentError:
        return None
    is_later = np.arange(later.time_periods) >= period
    outages = {
        name: _outages(np.where(is_later, later.out(name), earlier.out(name)).tolist())
        for name in {**earlier.outages, **later.outages}
    }
    stores = {
        name: store.model_copy(update={"final_mwh": later.storage[name].least_final_mwh})
        for name, store in file.storage.items()
    }
    return file.model_copy(update={"outages": outages, "storage": stores})


def _joined(earlier: Any, later: Any, period: int) -> Any:
    """Returns `earlier` itself if nothing has changed."""
    if earlier is later:
        return earlier
    if isinstance(earlier, np.ndarray) and isinstance(later, np.ndarray):
        return np.concatenate([earlier[:period], later[period:]])
    if isinstance(earlier, Model) and isinstance(later, Model):
        fields = {
            field: _joined(value, later.__dict__[field], period)
            for field, value in earlier.__dict__.items()
            if not (field in _APART or field.endswith("_t0"))
        }
        changed = {f: value for f, value in fields.items() if value is not earlier.__dict__[f]}
        return earlier.model_copy(update=changed) if changed else earlier
    if isinstance(earlier, dict) and isinstance(later, dict) and earlier.keys() == later.keys():
        return {name: _joined(part, later[name], period) for name, part in earlier.items()}
    if any(isinstance(part, np.ndarray | dict) for part in (earlier, later)) or earlier != later:
        raise _DifferentError
    return earlier


def _outages(out: list[bool]) -> list[Outage]:
    edges = [k for k, (was, now) in enumerate(pairwise([False, *out, False])) if was != now]
    return [
        Outage.model_construct(since=since, until=until if until < len(out) else None)
        for since, until in zip(edges[::2], edges[1::2], strict=True)
    ]
