"""The `twin` of an area's file: its own relaxation, or a second model in the built-in format.

`up`, `load` and `revise` put a second model's contents in the place of its name. docs/solvers.md
says which of them count.

Before its firm call the engine plans against soft bids, and that plan corrects the twin's costs.
The run goes on without twins if the two still differ after four such calls, or if the final plans
cost 2% of the value traded more than the twins foretold. Plans within 4% are published if the
engines alone find none in time.
"""

from collections.abc import Collection
from pathlib import Path
from typing import Any, Final

from tieline.study.documents import REPLACES_WHOLE, Source
from tieline.study.errors import FieldError, InputError

RELAXATION: Final = "relaxation"
_RULE = f"must be {RELAXATION!r}, or name a .json file in the same folder"
_FROM_THE_AREAS_UNIT = "available_mw", "cost_factor"


def with_twin_packed(
    path: Path, source: Source, document: dict[str, Any], *, is_patch: bool
) -> dict[str, Any]:
    """Put a twin's file in the place of its name, so that a patch can change it like the rest."""
    name = document.get("twin")
    if not isinstance(name, str) or name == RELAXATION:
        return document
    if not name.endswith(".json") or Path(name).name != name:
        raise InputError(source.name, "twin", _RULE)
    twin = Source.read(path.with_name(name)).decode()
    return document | {"twin": twin | {REPLACES_WHOLE: True} if is_patch else twin}


def twins_document(area: dict[str, Any], twin: object, fields: Collection[str]) -> dict[str, Any]:
    """Complete a twin from its area's file, so that forecasts and outages reach both.

    `fields` are those of the built-in format. An area's file in that format has the last word on
    all but the thermal units. Any other supplies only what the twin leaves out.
    """
    if not isinstance(twin, dict):
        raise FieldError(_RULE)
    if "solver" in area:
        return {key: value for key, value in area.items() if key in fields} | twin
    units = twin.get("thermal_generators")
    if not isinstance(units, dict):
        raise FieldError("must be an object", "thermal_generators")
    own = area["thermal_generators"]
    document = area | {key: value for key, value in twin.items() if key not in fields}
    document["thermal_generators"] = {n: _unit(own.get(n), unit) for n, unit in units.items()}
    outages = (area.get("outages") or {}).items()
    document["outages"] = {name: out for name, out in outages if name in units or name not in own}
    if network := area.get("network"):
        stated = twin.get("network")
        buses = stated.get("generator_bus") if isinstance(stated, dict) else None
        buses = (buses if isinstance(buses, dict) else {}) | network["generator_bus"]
        placed = {name: bus for name, bus in buses.items() if name in units or name not in own}
        document["network"] = network | {"generator_bus": placed}
        if placed.keys() & own:  # A unit that the area has removed takes its bus with it.
            kept = document["thermal_generators"].items()
            document["thermal_generators"] = {name: unit for name, unit in kept if name in placed}
    return document


def _unit(own: dict[str, Any] | None, twins: object) -> object:
    if own is None or not isinstance(twins, dict):
        return twins
    if not own["power_output_maximum"]:
        return own
    return twins | {field: own[field] for field in _FROM_THE_AREAS_UNIT if field in own}
