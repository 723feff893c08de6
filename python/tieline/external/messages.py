"""The JSON files that an external program reads and writes. Their schema is made by

python -m tieline.external.messages > docs/engine.schema.json
"""

import json
from typing import Annotated, Any

from pydantic import BaseModel, ConfigDict, Field
from pydantic.json_schema import models_json_schema

Number = Annotated[float, Field(ge=-1e30, le=1e30)]
Table = dict[str, list[Number]]


class _Message(BaseModel):
    model_config = ConfigDict(strict=True, allow_inf_nan=False, use_attribute_docstrings=True)


class Step(_Message):
    """Any amount from 0 to mw may be taken, at this price for each MW in one period."""

    mw: float
    price: float


class Bid(_Message):
    """export = base_mw + (MW taken from the steps above) - (MW taken from the steps below)."""

    min_mw: float
    """The export if every step below is taken."""
    max_mw: float
    """The export if every step above is taken."""
    base_mw: float
    above: list[Step]
    """The area is paid for these. Their prices fall."""
    below: list[Step]
    """The area pays for these. Their prices rise."""


class _Request(_Message):
    file: dict[str, Any]
    """The area's file, with the scenario's patch applied."""
    periods: int
    """How many periods are open. Every series outside file and past has this many numbers."""
    from_period: int
    """Where the first open period is in the file's own series."""
    period_hours: float
    start: str | None
    """When the first open period begins, in a study with times."""
    past: Table
    """The published plan's series before the first open period. The last number is the latest."""
    closed_ties: list[str] = Field(default_factory=list)
    """Ties that can carry nothing, so their exports are 0. The file may no longer have them."""


class Dispatch(_Message):
    """A whole plan with its exports."""

    exports_mw: Table
    plan: Table


class PlanRequest(_Request):
    """Minimise the area's cost, plus what it pays for steps, less what it is paid for them."""

    bids: dict[str, list[Bid]]
    """By tie, one for each open period."""
    time_limit_s: float
    """Answer by then with the best plan found."""
    warm_start: Dispatch | None = None
    """In a request that is repeated with more time: the answer that ran out of time."""
    may_redispatch: bool = False
    """Only with a twin: warm_start is the latest answer, and its unit commitment may be kept."""


class PlanAnswer(_Message):
    """A whole plan with its exports, or else only infeasible: true or timed_out: true."""

    model_config = ConfigDict(extra="forbid")

    exports_mw: Table = Field(default_factory=dict)
    """By tie. An import is negative."""
    plan: Table = Field(default_factory=dict)
    """Any named series."""
    prices: Table | None = None
    """By tie: what one more MW for one period would cost at its bus, with the commitment fixed."""
    bound: Number | None = None
    """Proven: no plan gives less of what the request minimises."""
    timed_out: bool | None = None
    """Whether the time limit ended the search. Such a plan is used only within 2% of its bound."""
    relative_gap: Number | None = None
    """The search's own, such as 0.01, from a program that gives no bound."""
    redispatched: bool = False
    """The unit commitment was kept, as may_redispatch allowed."""
    infeasible: bool = False
    """No plan exists within the bids' limits."""


class CheckRequest(_Request):
    """Check a plan against the area's own rules, and say what it costs."""

    exports_mw: Table
    plan: Table


class CheckAnswer(_Message):
    """The plan is published only if there are no violations."""

    model_config = ConfigDict(extra="forbid")

    violations: list[str]
    """The rules that the plan breaks, each with its period and size."""
    cost: Number
    """The area's own cost over the open periods, without any payments for steps."""


def schema() -> str:
    messages = PlanRequest, PlanAnswer, CheckRequest, CheckAnswer
    _, definitions = models_json_schema([(message, "validation") for message in messages])
    heading = {
        "$schema": "https://json-schema.org/draft/2020-12/schema",
        "title": "The files that Tieline exchanges with an external program",
        "anyOf": [{"$ref": f"#/$defs/{message.__name__}"} for message in messages],
    }
    return json.dumps(heading | definitions, indent=2)


if __name__ == "__main__":
    print(schema())
