"""What a network can take from each unit, as a bend in that unit's cost curve.

A unit of 1,500 MW behind lines for 150 MW would be a tenth on in the relaxation, and pay a tenth of
its fixed costs. Output beyond its outlet is in no plan, so it can be made dear without changing the
cost of any. And a unit whose minimum is beyond it can never start. The relaxation is then far
tighter. See journal/outlets.md.
"""

from dataclasses import replace

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import maximum_flow

from tieline.common.arrays import Floats
from tieline.solvers.components import quantities
from tieline.solvers.problem import AreaProblem, Unit

_LEAST_BUSES = 30  # a smaller area can afford to search instead
_TIE_SLACK_MW = 3  # an appraisal takes the ties a little beyond their limits
_SLACK_MW = 1  # so that the bend never sets a price


def with_outlets(problem: AreaProblem, least_buses: int = _LEAST_BUSES) -> AreaProblem:
    """Return a problem with the same plans at the same costs."""
    if len(problem.load_share) < least_buses or problem.overload_price is not None:
        return problem
    ample_mw = max((unit.maximum_mw for unit in problem.units), default=0)
    if ample_mw > np.iinfo(np.int32).max / 1000:
        return problem
    graph, sink = _capacities(problem, ample_mw), len(problem.load_share)
    nearby_mw = _nearby_mw(graph)
    outlets_mw = {
        bus: float(maximum_flow(graph, bus, sink).flow_value) + _SLACK_MW
        for bus in {unit.bus for unit in problem.units if unit.maximum_mw > nearby_mw[unit.bus]}
    }
    units = (_bent(unit, outlets_mw.get(unit.bus, np.inf)) for unit in problem.units)
    return replace(problem, units=tuple(units))


def _nearby_mw(graph: csr_array) -> Floats:
    """What each bus and its neighbours can take. A unit that is no larger needs no search."""
    arcs, sink = graph.tocoo(), graph.shape[0] - 1
    uptake_mw = np.append(graph[:sink, [sink]].toarray(), np.inf)
    taken_mw = np.minimum(arcs.data, uptake_mw[arcs.col]) * (arcs.row != arcs.col)
    return np.asarray(np.bincount(arcs.row, taken_mw, sink), np.float64)


def _capacities(problem: AreaProblem, ample_mw: float) -> csr_array:
    """The lines, and an arc from each bus to a sink, at their most and in whole MW."""
    buses = len(problem.load_share)
    one, other = np.array([(line.from_bus, line.to_bus) for line in problem.lines]).T
    limits_mw = np.array([line.limit_mw for line in problem.lines]).max(axis=1)
    mw = np.ceil(np.concatenate([limits_mw, limits_mw, _uptake_mw(problem)]).clip(0, ample_mw))
    tails = np.concatenate([one, other, np.arange(buses)], dtype=np.int32)
    heads = np.concatenate([other, one, np.full(buses, buses)], dtype=np.int32)
    return csr_array((mw.astype(np.int32), (tails, heads)), (buses + 1, buses + 1))


def _uptake_mw(problem: AreaProblem) -> Floats:
    """The most that each bus can take."""
    mw = (problem.load_shares * problem.demand_mw).max(axis=1).clip(min=0)
    for tie in problem.ties:
        mw[tie.bus] += (1 + tie.loss_share) * tie.maximum_mw.max(initial=0) + _TIE_SLACK_MW
    for farm in problem.renewables:
        mw[farm.bus] -= farm.minimum_mw.min(initial=0)
    for each in quantities(problem.components):
        mw[each.bus] -= (each.supply_mw * np.array([each.minimum, each.maximum])).min(initial=0)
    return np.asarray(mw)


def _bent(unit: Unit, outlet_mw: float) -> Unit:
    """Beyond the outlet, a MW also costs all that running a smaller fraction could save."""
    bend_mw, curve_mw = outlet_mw - unit.minimum_mw, unit.curve_mw
    if bend_mw < 0 and not (unit.initially_on or unit.must_be_on.any()):
        return replace(unit, must_be_off=np.ones_like(unit.must_be_off))
    if not 0 < bend_mw < curve_mw[-1] - _SLACK_MW:
        return unit
    fixed = abs(unit.curve_cost[0]) + abs(unit.startups[-1].cost) / unit.min_up_periods
    if np.abs(curve_mw - bend_mw).min() > _SLACK_MW / 2:
        curve_mw = np.sort(np.append(curve_mw, bend_mw))
    bend_mw = curve_mw[np.abs(curve_mw - bend_mw).argmin()]
    cost = np.interp(curve_mw, unit.curve_mw, unit.curve_cost)
    cost += 2 * fixed / outlet_mw * (curve_mw - bend_mw).clip(min=0)
    return replace(unit, curve_mw=curve_mw, curve_cost=cost)
