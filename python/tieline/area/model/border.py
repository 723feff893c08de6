"""The border with which an area judges its contingencies, from its outside equivalent."""

import numpy as np

from tieline.common.arrays import Bools, Floats, Ints
from tieline.common.border import NEAR_SHARE, Border
from tieline.study.meshed import emergency_limits_mw, meshed_ties, needs_outside, reactance_ties
from tieline.study.network import Network
from tieline.v1.border_pb2 import Brief


def border_of(area: str, network: Network | None, brief: Brief) -> Border | None:
    """Over the whole horizon, or None if no loss can take a tie beyond its emergency limit.

    Without an equivalent the ties' flows stay as they are. That is so for a single tie, and it is
    the rule by which a stored plan without one was made.
    """
    places = reactance_ties(brief)
    rated = {tie.name: tie for tie in brief.rated_ties}
    ties = [rated.get(brief.ties[place].name, brief.ties[place]) for place in places]
    is_rated = any(tie.emergency_limit_mw for tie in ties)
    has_outside = brief.HasField("outside") and needs_outside(network, brief)
    if not (network and network.contingencies and (has_outside or is_rated)):
        return None
    buses = list(network.load_share)
    cuts = len(buses) + np.arange(len(ties))
    ends = np.column_stack([[buses.index(network.tie_bus[tie.name]) for tie in ties], cuts])
    reactances = np.array([NEAR_SHARE * tie.reactance for tie in ties])
    in_service: Bools = np.ones((len(ties), brief.periods), np.bool_)
    if has_outside:
        beyond = _outside_lines(brief, cuts[np.isin(places, meshed_ties(brief))])
        ends, reactances = np.vstack([ends, beyond[0]]), np.append(reactances, beyond[1])
        in_service = np.vstack([in_service, beyond[2]])
    ranges_mw = [
        limits_mw if tie.from_area == area else -limits_mw[::-1]
        for tie, limits_mw in zip(ties, map(emergency_limits_mw, ties), strict=True)
    ]
    is_listed = network.are_contingencies(tie.name for tie in ties)
    return Border(ends, reactances, in_service, np.array(places), is_listed, np.stack(ranges_mw, 1))


def _outside_lines(brief: Brief, cuts: Ints) -> tuple[Ints, Floats, Bools]:
    """Each case has lines of its own, which are in service in its periods."""
    pairs = cuts[np.column_stack(np.triu_indices(len(cuts), 1))]
    susceptances = np.reshape(
        brief.outside.susceptances, (max(brief.outside.cases) + 1, len(pairs))
    )
    cases = np.pad(brief.outside.cases, (brief.from_period, 0), "edge")
    case, pair = np.nonzero(susceptances)
    return pairs[pair], 1 / susceptances[case, pair], case[:, None] == cases
