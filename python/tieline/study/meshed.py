"""The ties of an area that obey Kirchhoff's laws, and what its file must say about them."""

from typing import Any

from tieline.study.errors import FieldError
from tieline.v1.border_pb2 import Brief


def meshed_ties(brief: Brief) -> list[int]:
    """The places of the ties that have market flows. No loop can pass through one tie alone."""
    start = brief.from_period
    ties = [
        index
        for index, tie in enumerate(brief.ties)
        if tie.HasField("reactance") and any([*tie.limit_mw[start:], *tie.reverse_limit_mw[start:]])
    ]
    return ties if len(ties) > 1 else []


def check_consent(brief: Brief, document: dict[str, Any]) -> None:
    """A tie with a reactance makes more than tie flows and multipliers cross the border."""
    for tie in brief.ties:
        if tie.HasField("reactance") and document.get("share_market_flows") is not True:
            reason = f"must be true, because tie {tie.name!r} has a reactance in grid.json"
            raise FieldError(reason, "share_market_flows")


def check_single_bus(brief: Brief, document: dict[str, Any]) -> None:
    """An operator's engine that states no network takes no terms on market flows."""
    if (ties := meshed_ties(brief)) and document.get("single_bus") is not True:
        one, other = (brief.ties[tie].name for tie in ties[:2])
        raise FieldError(
            f"cannot give the market flows that ties {one!r} and {other!r} need, since they have "
            "reactances. If all such ties meet at one bus of its model, set `single_bus` to true",
            "solver",
        )
