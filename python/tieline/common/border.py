"""An area's ties with a reactance and all that lies beyond them, as its contingencies see them."""

from dataclasses import dataclass, replace
from typing import Self

from tieline.common.arrays import Bools, Floats, Ints

# How much of a tie's reactance is on the area's side of its cut: see coupling/outside.go.
NEAR_SHARE = 0.5**0.5


@dataclass(frozen=True)
class Border:
    """Branches that complete an area's network, so that a lost flow takes its true detours.

    The first are the ties, each from its bus to its cut, which is numbered after the area's
    buses. The others are the outside equivalent, between those cuts. They serve only to work
    out how flows change. What a tie carries before a loss is its export.
    """

    ends: Ints  # [branch, (from, to)]
    reactances: Floats
    in_service: Bools  # [branch, period]; an open tie is in service, but leads nowhere
    ties: Ints  # their places among the area's ties
    is_contingency: Bools  # [tie]
    emergency_mw: Floats  # [(least, most), tie, period]: the export after a loss

    @property
    def buses(self) -> Ints:
        return self.ends[: len(self.ties), 0]

    def since(self, period: int) -> Self:
        in_service, emergency_mw = self.in_service[:, period:], self.emergency_mw[..., period:]
        return replace(self, in_service=in_service, emergency_mw=emergency_mw)
