"""An area's private file: a pglib-uc instance, with an optional network."""

from typing import Any, Self

from pydantic import Field, ValidationInfo, field_validator, model_validator

from tieline.study.documents import Source, parse
from tieline.study.errors import FieldError
from tieline.study.fields import Amount, Count, Flag, Model, Name, Number, Series, forbid
from tieline.study.network import Network
from tieline.study.own_file import OwnFile
from tieline.v1 import border_pb2


class StartupCategory(Model):
    """The cost of a start after at least `lag` periods off."""

    lag: Count
    cost: Number


class CurvePoint(Model):
    """The cost of one period at this output."""

    mw: Number
    cost: Number


class ThermalGenerator(Model):
    """A thermal unit, in pglib-uc's words. A maximum of 0 marks it as unavailable."""

    must_run: Flag
    power_output_minimum: Amount
    power_output_maximum: Amount
    ramp_up_limit: Amount
    ramp_down_limit: Amount
    ramp_startup_limit: Amount
    ramp_shutdown_limit: Amount
    time_up_minimum: Count
    time_down_minimum: Count
    power_output_t0: Amount
    unit_on_t0: Flag
    time_up_t0: Count
    time_down_t0: Count
    startup: list[StartupCategory] = Field(min_length=1)
    piecewise_production: list[CurvePoint] = Field(min_length=1)

    @model_validator(mode="after")
    def _check(self) -> Self:
        if 0 < self.power_output_maximum < self.power_output_minimum:
            raise FieldError("is above power_output_maximum", "power_output_minimum")
        return self


class RenewableGenerator(Model):
    """A generator that costs nothing. A negative minimum counts as zero."""

    power_output_minimum: Series
    power_output_maximum: Series

    @model_validator(mode="after")
    def _check(self) -> Self:
        low, high = self.power_output_minimum, self.power_output_maximum
        forbid(high < 0, "is negative", "power_output_maximum")
        forbid(low > high, "is above power_output_maximum", "power_output_minimum")
        return self


class AreaFile(Model):
    """Everything that one operator keeps to itself."""

    time_periods: Count
    demand: Series
    reserves: Series
    thermal_generators: dict[Name, ThermalGenerator]
    renewable_generators: dict[Name, RenewableGenerator] = Field(default_factory=dict)
    network: Network | None = None

    @field_validator("time_periods")
    @classmethod
    def _match_the_grid(cls, periods: int, info: ValidationInfo) -> int:
        if info.context and periods != info.context["periods"]:
            raise FieldError(f"is {periods}, but the grid has {info.context['periods']} periods")
        return periods

    @field_validator("network", mode="before")
    @classmethod
    def _take_empty_as_absent(cls, network: object) -> object:
        return None if network == {} else network


def parse_area(
    name: str, brief: border_pb2.Brief, area_json: bytes, patch_json: bytes = b""
) -> AreaFile | OwnFile:
    """Read an area's file, and its patch for the brief's scenario unless that is empty."""
    file = f"areas/{name}.json"
    patch = Source(f"scenarios/{brief.scenario}/{file}", patch_json) if patch_json else None
    return parse_area_sources(brief, Source(file, area_json), patch)


def parse_area_sources(
    brief: border_pb2.Brief, source: Source, patch: Source | None
) -> AreaFile | OwnFile:
    """Read an area's file and patch, and check them against the horizon and the area's ties."""
    tie_names = [tie.name for tie in brief.ties]

    def validate(document: dict[str, Any]) -> AreaFile | OwnFile:
        if "solver" in document:
            own = OwnFile(document)
            own.open(brief, past={})
            return own
        area = AreaFile.model_validate(document, context={"periods": brief.periods})
        if area.network is not None:
            area.network.check_placed("generator_bus", area.thermal_generators)
            area.network.check_placed("generator_bus", area.renewable_generators)
            area.network.check_placed("tie_bus", tie_names)
        return area

    return parse(validate, source, patch)
