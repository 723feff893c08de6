"""The series that an area's file has or could have, and the names by which a column means one."""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from difflib import get_close_matches
from typing import Any

from tieline.common.known_fields import COMMENT_PREFIX
from tieline.study.errors import FieldError
from tieline.study.measurements import MEASURED
from tieline.study.usual_values import Path

# For each kind of item in a pglib-uc file, its series and their defaults. None stands for one that
# is required, or whose default follows another field.
_SERIES: dict[Path, dict[str, float | None]] = {
    ("thermal_generators",): {"available_mw": None, "cost_factor": 1},
    ("renewable_generators",): {"power_output_minimum": None, "power_output_maximum": None},
    ("storage",): {
        "discharge_mw": None,
        "charge_mw": 0,
        "capacity_mwh": None,
        "minimum_mwh": 0,
        "inflow_mw": 0,
    },
    ("network", "lines"): {
        "limit_mw": None,
        "emergency_limit_mw": None,
        "in_service": 1,
        "shift_degrees": 0,
    },
}
# What an item's bare name means. The second kind is PyPSA's.
_USUAL = {("renewable_generators", "power_output_maximum"), ("loads", "p_set")}
_USUAL |= {("ties", "limit_mw"), ("ties", "flow_mw")}  # in the grid, and in a report's baseline
_TO_SKIP = "to skip it, begin its name with x-"
_UNIT = re.compile(r"\s*[(\[]([^()\[\]]*)[)\]]$")
# The fields of pglib-uc and PyPSA whose names do not end in their unit.
_UNITS = {
    "MW": ("demand", "reserves", "power_output_minimum", "power_output_maximum", "p_set", "inflow"),
    "MWh": ("state_of_charge_set", "e_set"),
}


def series_of(document: dict[str, Any]) -> dict[Path, Any]:
    """Each series with its present value, which is one number or a list."""
    if "solver" in document:  # Only that solver knows which of its numbers may vary.
        return dict(_numbers(document, ()))
    found: dict[Path, Any] = {(field,): document[field] for field in ("demand", "reserves")}
    network = document.get("network") or {}
    for bus, share in network.get("load_share", {}).items():
        found["network", "load_share", bus] = share
    for kind, defaults in _SERIES.items():
        for name, item in (network if len(kind) > 1 else document).get(kind[-1], {}).items():
            for field, default in defaults.items():
                found[*kind, name, field] = default if item.get(field) is None else item[field]
    twin = document.get("twin")
    for name, unit in twin.get("thermal_generators", {}).items() if isinstance(twin, dict) else ():
        own = document["thermal_generators"].get(name, {})  # What that states overrules the twin.
        for field in _SERIES["thermal_generators",]:
            if unit.get(field) is not None and field not in own:
                found["twin", "thermal_generators", name, field] = unit[field]
    return found


def _numbers(part: object, path: Path) -> Iterator[tuple[Path, Any]]:
    if isinstance(part, dict):
        for key, inner in part.items():
            if not (key.startswith(COMMENT_PREFIX) or (key == MEASURED and len(path) == 2)):
                yield from _numbers(inner, (*path, key))
    elif isinstance(part, list):
        if part and {*map(type, part)} <= {int, float, type(None)}:
            yield path, part
    elif type(part) in (int, float):
        yield path, part


def unit_of(path: Path) -> str:
    name = "" if path[-2:-1] == ("load_share",) else path[-1].lower()  # That would be a bus's.
    known = (u for u in _UNITS if name in _UNITS[u] or f"_{name}".endswith(f"_{u.lower()}"))
    return next(known, "")


def is_line_limit(path: Path) -> bool:
    is_line = path[:2] == ("network", "lines") or path[0] in ("lines", "transformers")
    return is_line and path[-1] in ("limit_mw", "emergency_limit_mw", "s_max_pu")


def is_state(path: Path) -> bool:
    """A level or a switch has no mean over a period."""
    return unit_of(path) == "MWh" or path[-1] in ("e_min_pu", "e_max_pu", "in_service")


def _check_unit(given: str, path: Path, field: str) -> None:
    if not (unit := unit_of(path)):
        reason = f"is in {given}, but {'.'.join(path)} is not known to be"
        raise FieldError(f"{reason}: give its numbers as the area's file does, and no unit", field)
    if given.strip().lower() != unit.lower():
        what = "each period's mean power" if unit == "MW" else "the energy"
        raise FieldError(f"is in {given}: give {what} in {unit}, and write [{unit}]", field)


class Names:
    """A column has a series' dotted path, or any end of that which no other series shares."""

    def __init__(self, paths: Iterable[Path], file: str = "the area's file") -> None:
        self._file = file
        self._exact: dict[str, list[Path]] = defaultdict(list)
        self._folded: dict[str, list[Path]] = defaultdict(list)
        for path in paths:
            bare = [path[1]] if len(path) == 3 and path[::2] in _USUAL else []
            for name in (*bare, *(".".join(path[k:]) for k in range(len(path)))):
                self._exact[name].append(path)
                self._folded[name.casefold()].append(path)

    def has(self, column: str) -> bool:
        return bool(self._matches(column))

    def unit_of(self, column: str) -> str | None:
        return unit[1] if column not in self._exact and (unit := _UNIT.search(column)) else None

    def paths(self, columns: list[str]) -> dict[str, Path]:
        found: dict[Path, str] = {}
        for column in columns:
            paths, field = self._matches(column), f"column {column}"
            if len(paths) != 1:
                # A name with fewer parts could be the same series of another item.
                near = (name for name in self._exact if name.count(".") >= column.count("."))
                like = [*map(".".join, paths[:3])] or get_close_matches(column, near, 1)
                reason = "names several series" if paths else f"is not a series of {self._file}"
                hint = f"did you mean {' or '.join(like)}?" if like else _TO_SKIP
                raise FieldError(f"{reason}: {hint}", field)
            if (unit := self.unit_of(column)) is not None:
                _check_unit(unit, paths[0], field)
            if paths[0] in found:
                raise FieldError(f"repeats column {found[paths[0]]}", field)
            found[paths[0]] = column
        return {column: path for path, column in found.items()}

    def _matches(self, column: str) -> list[Path]:
        name = column if column in self._exact else _UNIT.sub("", column)
        paths = self._exact.get(name) or self._folded.get(name.casefold(), [])
        own = [path for path in paths if path[0] != "twin"]
        return [path for path in paths if ".".join(path) == name] or own or paths
