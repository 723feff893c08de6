"""A small valid study as documents, for tests to damage."""

import json
from pathlib import Path
from typing import Any

from tests.catalogue.handmade import unit_document


def documents() -> dict[str, Any]:
    """By file. Area `a` has a network and a renewable; area `b` has nothing."""
    return {
        "grid.json": {
            "periods": 3,
            "areas": ["a", "b"],
            "ties": {"ab": {"from": "a", "to": "b", "kind": "ac", "limit_mw": [50, 60, 70]}},
        },
        "areas/a.json": {
            "time_periods": 3,
            "demand": [40, 50, 60],
            "reserves": 5,
            "thermal_generators": {"g": unit_document(10, 100, 20)},
            "renewable_generators": {"w": {"power_output_minimum": 0, "power_output_maximum": 9}},
            "network": {
                "load_share": {"x": 0.25, "y": 0.75},
                "lines": {"xy": {"from": "x", "to": "y", "reactance": 0.1, "limit_mw": 80}},
                "generator_bus": {"g": "x", "w": "y"},
                "tie_bus": {"ab": "y"},
            },
        },
        "areas/b.json": {"time_periods": 3, "demand": 10, "reserves": 0, "thermal_generators": {}},
    }


def write(folder: Path, files: dict[str, Any]) -> Path:
    """Write documents, or bytes as they are."""
    for file, content in files.items():
        (folder / file).parent.mkdir(parents=True, exist_ok=True)
        raw = content if isinstance(content, bytes) else json.dumps(content).encode()
        (folder / file).write_bytes(raw)
    return folder


def patch_at(field: str, value: object) -> Any:
    """A merge patch that sets one dotted field."""
    for key in reversed(field.split(".")):
        value = {key: value}
    return value
