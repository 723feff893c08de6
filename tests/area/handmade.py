"""One area with one unit and one tie, whose plans can be written out by hand."""

import json
from collections.abc import Sequence
from typing import Any

import numpy as np
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan, UnitPlan
from tieline.study import parse_area
from tieline.v1 import border_pb2

from tests.catalogue.handmade import unit_document

PERIODS = 6
RUNNING = {"unit_on_t0": 1, "time_up_t0": 10, "time_down_t0": 0, "power_output_t0": 50}


def plan(
    output_mw: Sequence[float], reserve_mw: Any = 0, flow_mw: Any = 0, unit: str = "g"
) -> Plan:
    """The unit is on wherever it has any output."""
    output, nothing = np.array(output_mw, dtype=float), np.zeros(PERIODS)
    thermal = {unit: UnitPlan(output > 0, output, nothing + reserve_mw)}
    return Plan("a", {"ba": nothing + flow_mw}, thermal, {})


def inputs(
    unit: dict[str, Any] | None = None,
    tie: dict[str, Any] | None = None,
    from_period: int = 0,
    base: Plan | None = None,
    **area: Any,
) -> AreaInputs:
    """Area `a`, with changes to its unit `g` of 20 to 100 MW, and to its tie from `b`."""
    document = {
        "time_periods": PERIODS,
        "demand": 0,
        "reserves": 0,
        "thermal_generators": {"g": unit_document(20, 100, 10, **unit or {})},
    }
    limits: dict[str, Any] = {"limit_mw": [50] * PERIODS, "reverse_limit_mw": [30] * PERIODS}
    ties = [border_pb2.Tie(name="ba", from_area="b", to_area="a", **limits | (tie or {}))]
    brief = border_pb2.Brief(periods=PERIODS, from_period=from_period, ties=ties)
    return AreaInputs(
        "a", parse_area("a", brief, json.dumps(document | area).encode()), brief, base
    )
