"""An area's cheapest unit commitment when it may sell its net export in steps of price."""

from dataclasses import dataclass

import numpy as np

from tieline.common.arrays import Bools, Floats
from tieline.solvers.builder import Builder
from tieline.solvers.money import money_unit, typical_price
from tieline.solvers.plain.fleet import Fleet
from tieline.solvers.plain.search import Effort, search
from tieline.solvers.problem import AreaProblem
from tieline.solvers.program import InfeasibleError, Program, SolverError
from tieline.solvers.relaxation import Fixings
from tieline.solvers.system import System


@dataclass(frozen=True)
class NetBids:
    """Exports cost the multipliers. The net export earns shifts[k] between edges k and k + 1."""

    multipliers: Floats  # [tie, period]
    edges_mw: Floats  # [edge, period], rising
    shifts: Floats  # [step, period], falling


def commit_against(
    problem: AreaProblem, bids: NetBids, fixings: Fixings, start: Bools, effort: Effort
) -> Bools:
    """Return `start` unless the search finds a commitment that is cheaper by its gap."""
    builder = Builder()
    system = System(builder, problem)
    fleet = Fleet(builder, system)
    # Each step is measured from its end that is nearer to a shift of zero. The objective is then
    # of the size of the area's own cost, and so its relative gap means something.
    widths_mw, taken = np.diff(bids.edges_mw, axis=0), bids.shifts > 0
    steps = builder.variables(widths_mw.shape, -widths_mw * taken, widths_mw * ~taken, -bids.shifts)
    base_mw = bids.edges_mw[0] + (widths_mw * taken).sum(axis=0)
    net = builder.rows(problem.periods, base_mw, base_mw)
    builder.add(net, system.exports)
    builder.add(net, steps, -1)
    program = Program(builder, money_unit(typical_price(problem.units)), presolve=True)
    program.set_costs(system.exports, bids.multipliers)
    try:
        fleet.switching.fix(program, start.astype(np.int8))
        before = program.solve().objective
        fleet.switching.fix(program, fixings)
        found = search(program, fleet.switching, effort, start, system.losses.is_outward)
    except (InfeasibleError, SolverError):
        return start
    is_cheaper = found.objective < before - effort.gap / 3 * abs(before)
    return found.on if found.on is not None and is_cheaper else start
