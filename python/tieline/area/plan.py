"""An area's plan for the whole horizon, and its dispatch document."""

import json
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, Self

import numpy as np
from pydantic import Field

from tieline.area.paperwork import paperwork
from tieline.arrays import Bools, Floats
from tieline.study.documents import Source, parse
from tieline.study.fields import Model, Series, forbid


@dataclass(frozen=True)
class UnitPlan:
    """One thermal unit's part of a plan."""

    on: Bools
    output_mw: Floats  # minimum included
    reserve_mw: Floats

    @classmethod
    def off(cls, periods: int) -> Self:
        return cls(np.zeros(periods, dtype=bool), np.zeros(periods), np.zeros(periods))


@dataclass(frozen=True)
class Plan:
    """What an area will do in every period, by the name of each tie and generator."""

    area: str
    flows_mw: Mapping[str, Floats]  # with the sign of grid.json
    thermal: Mapping[str, UnitPlan]
    renewable_mw: Mapping[str, Floats]
    series: Mapping[str, Floats] = field(default_factory=dict)  # from an area's own solver

    @paperwork
    def to_json(self) -> bytes:
        """The dispatch document, less its version. Every number survives the round trip."""
        document = {
            "area": self.area,
            "flows": {name: mw.tolist() for name, mw in self.flows_mw.items()},
            "thermal": {
                name: {
                    "on": unit.on.astype(int).tolist(),
                    "mw": unit.output_mw.tolist(),
                    "reserve_mw": unit.reserve_mw.tolist(),
                }
                for name, unit in self.thermal.items()
            },
            "renewable": {name: mw.tolist() for name, mw in self.renewable_mw.items()},
        }
        if self.series:
            document["series"] = {name: row.tolist() for name, row in self.series.items()}
        return json.dumps(document, allow_nan=False, separators=(",", ":")).encode()

    @staticmethod
    def from_json(area: str, periods: int, plan_json: bytes) -> "Plan":
        """Read an area's dispatch document, or raise InputError."""

        def validate(document: dict[str, Any]) -> Plan:
            read = _Dispatch.model_validate(document, context={"periods": periods})
            thermal = {}
            for name, unit in read.thermal.items():
                on = unit.on == 1
                forbid(~on & (unit.on != 0), "is neither 0 nor 1", "thermal", name, "on")
                thermal[name] = UnitPlan(on, unit.mw, unit.reserve_mw)
            return Plan(read.area, read.flows, thermal, read.renewable, read.series)

        return parse(validate, Source(f"dispatch/{area}.json", plan_json))


class _UnitDispatch(Model):
    on: Series
    mw: Series
    reserve_mw: Series


class _Dispatch(Model):
    area: str
    flows: dict[str, Series] = Field(default_factory=dict)
    thermal: dict[str, _UnitDispatch] = Field(default_factory=dict)
    renewable: dict[str, Series] = Field(default_factory=dict)
    series: dict[str, Series] = Field(default_factory=dict)
