"""A store or a reservoir in an area's file."""

from typing import Annotated, Any, Self

from pydantic import Field, model_validator

from tieline.study.errors import FieldError
from tieline.study.fields import Amount, AmountSeries, Flag, Model, Number, forbid
from tieline.study.measurements import GAUGE_ERROR

Efficiency = Annotated[float, Field(gt=0, le=1)]
_ZEROS: Any = Field(default=0, validate_default=True)


class Store(Model):
    """Powers are at the grid, and levels at the ends of periods. A reservoir cannot charge."""

    discharge_mw: AmountSeries
    charge_mw: AmountSeries = _ZEROS
    capacity_mwh: AmountSeries
    minimum_mwh: AmountSeries = _ZEROS
    initial_mwh: Amount
    final_mwh: Amount | None = None
    charge_efficiency: Efficiency = 1.0
    discharge_efficiency: Efficiency = 1.0
    inflow_mw: AmountSeries = _ZEROS
    cost_per_mwh: Number = 0.0
    holds_reserve: Flag = False

    @model_validator(mode="after")
    def _check(self) -> Self:
        forbid(self.minimum_mwh > self.capacity_mwh, "is above capacity_mwh", "minimum_mwh")
        if self.final_mwh is not None and self.final_mwh > self.capacity_mwh.max():
            raise FieldError("is above capacity_mwh", "final_mwh")
        return self

    def could_hold(self, level_mwh: float) -> bool:
        return bool(level_mwh <= (1 + GAUGE_ERROR) * self.capacity_mwh.max())

    @property
    def least_final_mwh(self) -> float:
        return self.initial_mwh if self.final_mwh is None else self.final_mwh
