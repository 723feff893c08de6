"""The flows with which the published ones are compared."""

from collections.abc import Collection, Iterable, Mapping
from copy import deepcopy
from dataclasses import dataclass
from datetime import datetime

import numpy as np

from tieline.area.explain.loop_flows import loop_costs, loop_multipliers
from tieline.area.explain.term import Term, from_period
from tieline.area.model.plan import Plan
from tieline.common.arrays import Floats
from tieline.study.forecast.flows import StatedFlows
from tieline.study.meshed import conducts
from tieline.v1.border_pb2 import Brief, Tie

_CONNECTED_MW = 1e-9  # A tie whose limits are both 0 would be open.


@dataclass(frozen=True)
class ClosedTies:
    """Each tie carries the least that its limits allow, since that flows without any trade."""

    def flows_mw(self, term: Term) -> dict[str, Floats]:
        return {
            tie.name: np.clip(0.0, np.negative(tie.reverse_limit_mw), tie.limit_mw) + 0.0
            for tie in term.rated_ties
        }

    def brief(self, term: Term, flows_mw: Mapping[str, Floats]) -> Brief:
        return _with_fixed_flows(term.brief, flows_mw, connected=())

    def loop_costs(self, term: Term, baseline: Plan) -> Floats:
        return np.zeros(term.brief.periods)


@dataclass(frozen=True)
class StatedSchedule:
    """A table of flows on ties that stay connected."""

    stated: StatedFlows
    departures: Collection[datetime]  # the periods in which it differs from the flows in force

    def flows_mw(self, term: Term) -> dict[str, Floats]:
        """Where the table ends, the baseline looks ahead to the version's flows. So it does if the
        table only repeats what was published, since it could not have known later versions'."""
        flows_mw = {border.tie.name: border.flow_mw.copy() for border in term.borders}
        times = {t: term.time_of(t) for t in range(term.periods.start, term.brief.periods)}
        if any(time in self.departures for time in times.values()):
            for name, mw in flows_mw.items():
                for period, time in times.items():
                    if (given := self.stated.at(name, time)) is not None:
                        mw[period] = given
        return flows_mw

    def brief(self, term: Term, flows_mw: Mapping[str, Floats]) -> Brief:
        """After a contingency the flows take their detours over the ties, as in the real run, and
        its market flows have their prices."""
        real, network = term.published.brief, term.inputs.network
        has_detours = network and network.contingencies and not term.inputs.own
        if not has_detours and loop_multipliers(term) is None:
            return _with_fixed_flows(term.brief, flows_mw, connected=())
        in_use = {tie.name for tie in real.ties if conducts(tie)[real.from_period :].any()}
        connected = [t for t in term.rated_ties if t.HasField("reactance") and t.name in in_use]
        brief = _with_fixed_flows(from_period(real, term.periods.start), flows_mw, connected)
        if real.HasField("outside"):
            brief.outside.susceptances[:] = real.outside.susceptances
            brief.outside.cases[:] = real.outside.cases[term.periods.start - real.from_period :]
        return brief

    def loop_costs(self, term: Term, baseline: Plan) -> Floats:
        return loop_costs(term, baseline)


def _with_fixed_flows(
    brief: Brief, flows_mw: Mapping[str, Floats], connected: Iterable[Tie]
) -> Brief:
    """Each tie is a given injection at its bus, whatever its limits and ramps."""
    brief, rated = deepcopy(brief), {tie.name: tie for tie in connected}
    for field in "outside", "starting_flows", "rated_ties":
        brief.ClearField(field)
    for tie in brief.ties:
        mw = flows_mw[tie.name]
        tie.limit_mw[:], tie.reverse_limit_mw[:] = mw + _CONNECTED_MW * (tie.name in rated), 0 - mw
        tie.ClearField("ramp_mw")
        if tie.name in rated:
            brief.rated_ties.append(_rated_for(rated[tie.name], mw))
        else:
            for name in "reactance", "emergency_limit_mw", "shift_degrees":
                tie.ClearField(name)
    return brief


def _rated_for(tie: Tie, mw: Floats) -> Tie:
    """The limits that hold after a contingency are no narrower than the flow before it."""
    tie = deepcopy(tie)
    tie.limit_mw[:] = np.maximum(tie.limit_mw, mw)
    tie.reverse_limit_mw[:] = np.maximum(tie.reverse_limit_mw, -mw)
    if tie.emergency_limit_mw:
        tie.emergency_limit_mw[:] = np.maximum(tie.emergency_limit_mw, np.abs(mw))
    return tie
