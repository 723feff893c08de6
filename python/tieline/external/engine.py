"""An external program, behind the interface that an operator's Python class has."""

from collections.abc import Mapping
from typing import TypeVar

import numpy as np
from numpy.typing import ArrayLike
from pydantic import BaseModel, ValidationError
from pydantic_core import to_json

from tieline.common.engine_error import EngineError
from tieline.common.known_fields import dotted
from tieline.common.solver_interface import (
    Area,
    Bid,
    Call,
    Dispatch,
    Engine,
    OutOfTimeError,
    Result,
)
from tieline.external.messages import CheckAnswer, PlanAnswer
from tieline.external.program import ExternalProgram

Answer = TypeVar("Answer", bound=BaseModel)


class NoProgramError(Exception):
    """Only an external program can read the area's file, and none has been named."""


class ProgramEngine(Engine):
    """Reading the file runs nothing, so a study can be validated where the program is not."""

    def __init__(self, area: Area, program: ExternalProgram | None = None) -> None:
        self._area, self._program = area, program
        self.typical_price = area.file["typical_price"]
        # Off by default. adapter/model_file/solver.py says why, and when to turn it on.
        single_bus = area.file.get("single_bus", False)
        self.has_network = not single_bus
        if type(self.typical_price) not in (int, float) or not isinstance(single_bus, bool):
            raise ValueError("typical_price must be a number, and single_bus true or false")
        if program:
            self.time_limit_s = program.time_limit_s
        self._checked: tuple[object, CheckAnswer] | None = None

    def plan(self, call: Call) -> Result | None:
        bids = {tie: list(map(_bid, row)) for tie, row in call.bids.items()}
        start: dict[str, object] = (
            {"warm_start": _tables(call.warm_start)} if call.warm_start else {}
        )
        start |= {"may_redispatch": True} if call.may_redispatch else {}
        answer = self._ask("plan", PlanAnswer, bids=bids, time_limit_s=call.time_limit_s, **start)
        if answer.timed_out and not (answer.exports_mw or answer.plan):
            raise OutOfTimeError
        if answer.infeasible:
            return None
        return Result(**answer.model_dump(exclude={"infeasible"}))

    def violations(self, dispatch: Dispatch) -> list[str]:
        return self._check(dispatch).violations

    def cost(self, dispatch: Dispatch) -> float:
        return self._check(dispatch).cost

    def _check(self, dispatch: Dispatch) -> CheckAnswer:
        tables = _tables(dispatch)
        if not self._checked or self._checked[0] != tables:
            self._checked = tables, self._ask("check", CheckAnswer, **tables)
        return self._checked[1]

    def _ask(self, verb: str, shape: type[Answer], **fields: object) -> Answer:
        if self._program is None:
            raise NoProgramError
        area = self._area
        request = {
            "file": area.file,
            "periods": area.periods,
            "from_period": area.from_period,
            "period_hours": area.period_hours,
            "start": area.start,
            "past": _table(area.past),
        }
        request |= {"closed_ties": area.closed_ties} if area.closed_ties else {}
        try:
            return shape.model_validate_json(self._program.call(verb, to_json(request | fields)))
        except ValidationError as errors:
            first = errors.errors(include_url=False, include_input=False)[0]
            where = dotted(first["loc"]) or "the whole file"
            fault = f"the engine's answer to `{verb}` is not a {shape.__name__}"
            raise EngineError(f"{fault}: {where}: {first['msg']}") from None


def _bid(bid: Bid) -> dict[str, object]:
    return {
        "min_mw": bid.min_mw,
        "max_mw": bid.max_mw,
        "base_mw": bid.base_mw,
        "above": [step._asdict() for step in bid.above],
        "below": [step._asdict() for step in bid.below],
    }


def _tables(dispatch: Dispatch) -> dict[str, dict[str, list[float]]]:
    return {"exports_mw": _table(dispatch.exports_mw), "plan": _table(dispatch.plan)}


def _table(series: Mapping[str, ArrayLike]) -> dict[str, list[float]]:
    return {name: np.asarray(row, dtype=float).tolist() for name, row in series.items()}
