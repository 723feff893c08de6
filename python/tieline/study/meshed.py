"""The ties of an area that obey Kirchhoff's laws, and what its file must say about them."""

from typing import Any

import numpy as np

from tieline.common.arrays import Bools, Floats
from tieline.study.errors import FieldError
from tieline.study.network import Network
from tieline.v1.border_pb2 import Brief, Tie


def reactance_ties(brief: Brief) -> list[int]:
    """Their places among the area's ties."""
    return [index for index, tie in enumerate(brief.ties) if tie.HasField("reactance")]


def base_of_ties(brief: Brief) -> float:
    """The `base_mva` of grid.json, or 0 if it has none or the area has no use for it."""
    return next((brief.ties[tie].base_mva for tie in reactance_ties(brief)), 0)


def conducts(tie: Tie) -> Bools:
    """[period]: a tie whose limits are both 0 is open."""
    return np.asarray(np.any([tie.limit_mw, tie.reverse_limit_mw], axis=0))


def shift_mw(tie: Tie) -> Floats:
    """[period]: what its phase shift takes off its flow, at the same angles."""
    if not (tie.shift_degrees and tie.reactance):
        return np.zeros(len(tie.limit_mw))
    return np.asarray(tie.base_mva * np.radians(tie.shift_degrees) / tie.reactance)


def emergency_limits_mw(tie: Tie) -> Floats:
    """[(least, most), period]: its flow after a contingency."""
    stated = tie.emergency_limit_mw
    return np.array([np.negative(stated or tie.reverse_limit_mw), stated or tie.limit_mw])


def meshed_ties(brief: Brief) -> list[int]:
    """The places of the ties that have market flows. No loop can pass through one tie alone."""
    start = brief.from_period
    ties = [
        index
        for index, tie in enumerate(brief.ties)
        if tie.HasField("reactance") and any([*tie.limit_mw[start:], *tie.reverse_limit_mw[start:]])
    ]
    return ties if len(ties) > 1 else []


def needs_outside(network: Network | None, brief: Brief) -> bool:
    """Whether a loss in the area can send power round through its neighbours."""
    return bool(network and network.contingencies and meshed_ties(brief))


def check_listed_ties(network: Network, brief: Brief) -> None:
    """A tie that the run lacks, or that carries nothing, cannot be lost and needs no reactance."""
    in_use = (tie for tie in brief.ties if conducts(tie)[brief.from_period :].any())
    controllable = {tie.name for tie in in_use if not tie.HasField("reactance")}
    for place, name in network.listed_ties():
        if name in controllable:
            reason = f"{name!r} is a tie without a reactance, whose loss cannot be worked out"
            raise FieldError(reason, "network", "contingencies", place)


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
