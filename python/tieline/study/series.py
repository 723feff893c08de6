"""Every series of a file, at any depth, so that none can be forgotten when the horizon moves."""

from collections.abc import Iterator
from typing import Any, TypeVar, cast

import numpy as np

from tieline.common.arrays import Floats, Ints
from tieline.study.fields import Model

Part = TypeVar("Part")

_LEAVES = int, float, str, list, type(None)


def all_series(part: object, path: str = "") -> Iterator[tuple[str, Floats]]:
    """Yield each with its field."""
    if isinstance(part, np.ndarray):
        yield path, part
    for key, inner in _inside(part).items():
        yield from all_series(inner, f"{path}.{key}" if path else key)


def at_periods(part: Part, periods: Ints) -> Part:
    """Return a copy in which each series has only these of its periods, in this order."""
    if isinstance(part, np.ndarray):
        return cast(Part, part[periods])
    if not (taken := {key: at_periods(inner, periods) for key, inner in _inside(part).items()}):
        return part
    return cast(Part, part.model_copy(update=taken) if isinstance(part, Model) else taken)


def _inside(part: object) -> dict[str, Any]:
    fields = part if isinstance(part, dict) else getattr(part, "__dict__", {})
    return {k: v for k, v in fields.items() if not isinstance(v, _LEAVES)}
