"""From an area's inputs to the problem that solvers take.

An intraday run keeps the past even where today's data contradict it:

- A generator or tie that the base plan lacks was off, or carried nothing. One that today's data
  lack is left out of the problem, and is off from `from_period` on.
- A unit whose maximum has become 0 trips: it is off at once, whatever its minimum time and ramps.
  One that idles at a minimum of 0 contradicts nothing, and does not trip.
- A unit whose range has moved further than it can ramp jumps to the nearer end of that range.
  So does a tie, if today's limits exclude even its last past flow. See ramp_start.py.
- A store comes as near as it can to a level that it can no longer reach. See store_levels.py.

A run from period 0 has no such allowances if its files state their own initial conditions.

In any run, a unit on outage in the first open period trips. One whose outage begins later shuts
down in good order by then or, if its minimum time and ramps leave no way to, trips then.
A must-run unit runs between two outages if its minimum times allow it to.
"""

from dataclasses import replace

import numpy as np

from tieline.area.model.build_store import build_store
from tieline.area.model.build_unit import build_unit
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.overhead import overhead
from tieline.area.model.plan import OVERLOAD, RESERVE_SHORT, SHED, UnitPlan
from tieline.common.arrays import Floats
from tieline.solvers.problem import (
    NOISE_MW,
    AreaProblem,
    InfeasibleAreaError,
    Line,
    MarketFlows,
    Need,
    Relief,
    Renewable,
    TieEnd,
    Unit,
)
from tieline.study import Study
from tieline.study.meshed import shift_mw
from tieline.study.network import Network
from tieline.v1 import border_pb2


@overhead
def build_problem(inputs: AreaInputs) -> AreaProblem:
    """Build the problem, or raise InfeasibleAreaError if some unit or tie has no schedule."""
    file, start, network = inputs.file, inputs.brief.from_period, inputs.network
    bus = {name: index for index, name in enumerate(network.load_share)} if network else {}

    def generator_bus(name: str) -> int:
        return bus[network.generator_bus[name]] if network else 0

    off, past = UnitPlan.off(inputs.brief.periods), inputs.past.thermal
    units = (
        build_unit(inputs, name, generator_bus(name), inputs.as_it_was(name, past.get(name, off)))
        for name in file.thermal_generators
    )
    renewables = (
        Renewable(
            name,
            generator_bus(name),
            minimum_mw=np.maximum(farm.power_output_minimum[start:], 0),
            maximum_mw=farm.power_output_maximum[start:],
        )
        for name, farm in file.renewable_generators.items()
    )
    ties = (
        tie_end(inputs, tie, bus[network.tie_bus[tie.name]] if network else 0)
        for tie in inputs.brief.ties
    )
    load_share = _load_share(network, start)
    factors = inputs.mesh.factors(load_share, len(inputs.brief.ties)) if inputs.mesh else None
    return AreaProblem(
        periods=inputs.brief.periods - start,
        demand_mw=file.demand[start:],
        reserve_mw=np.maximum(file.reserves[start:], 0),
        load_share=load_share,
        lines=_lines(network, bus, start) if network else (),
        units=tuple(_capped(unit, inputs) for unit in units if unit is not None),
        renewables=tuple(renewables),
        ties=tuple(ties),
        reliefs=_reliefs(inputs),
        market_flows=MarketFlows(*factors) if factors else None,
        components=tuple(build_store(inputs, name, generator_bus(name)) for name in file.storage),
        border=inputs.border and inputs.border.since(start),
    )


def study_problem(study: Study, area: str) -> AreaProblem:
    """One area's problem over a study's whole horizon."""
    return build_problem(AreaInputs.from_study(study, area))


def _capped(unit: Unit, inputs: AreaInputs) -> Unit:
    """A slack unit's caps come from a plan of its own, so it can keep them."""
    if inputs.caps is None or (most_mw := inputs.caps.series.get(unit.name)) is None:
        return unit
    is_off = (most_mw < unit.minimum_mw - NOISE_MW) & ~unit.must_be_on
    available_mw = unit.maximum_mw if unit.available_mw is None else unit.available_mw
    most_mw = np.clip(most_mw, unit.minimum_mw, available_mw)
    return replace(unit, must_be_off=unit.must_be_off | is_off, available_mw=most_mw)


def _reliefs(inputs: AreaInputs) -> tuple[Relief, ...]:
    """The kinds of shortage that the file puts a price on."""
    file, start = inputs.file, inputs.brief.from_period
    has_limits = file.network and (file.network.lines or inputs.border)
    overload_price = file.network.overload_price if file.network and has_limits else None
    most_shed_mw = np.minimum(file.demand, inputs.caps.mw) if inputs.caps else file.demand
    return tuple(
        Relief(name, need, np.maximum(needed_mw[start:], 0), price)
        for name, need, needed_mw, price in (
            (SHED, Need.DEMAND, most_shed_mw, file.shedding_price),
            (RESERVE_SHORT, Need.RESERVE, file.reserves, file.reserve_shortfall_price),
            (OVERLOAD, Need.LINE_CAPACITY, np.full(len(file.demand), np.inf), overload_price),
        )
        if price is not None
    )


def _lines(network: Network, bus: dict[str, int], start: int) -> tuple[Line, ...]:
    tables = network.lines.values(), network.are_contingencies(network.lines), network.shifts_mw()
    return tuple(
        Line(
            bus[line.from_bus],
            bus[line.to_bus],
            line.reactance,
            line.limit_mw[start:],
            None if line.in_service is None else line.in_service[start:] == 1,
            None if line.emergency_limit_mw is None else line.emergency_limit_mw[start:],
            bool(is_listed),
            None if line.shift_degrees is None else shifted_mw[start:],
        )
        for line, is_listed, shifted_mw in zip(*tables, strict=True)
    )


def _load_share(network: Network | None, start: int) -> Floats:
    if network is None:
        return np.ones(1)
    shares = network.exact_shares()[:, start:]
    return shares if np.ptp(shares, axis=1).any() else shares[:, 0].copy()


def tie_end(inputs: AreaInputs, tie: border_pb2.Tie, bus: int = 0) -> TieEnd:
    start = inputs.brief.from_period
    exporting = tie.from_area == inputs.name
    forward, reverse = np.array(tie.limit_mw), np.array(tie.reverse_limit_mw)
    low, high = (-reverse, forward) if exporting else (-forward, reverse)
    flow, ramp = inputs.flow_before_mw(tie), None
    if ramps := inputs.ramp_starts.get(tie.name):
        published = ramps.published_mw, ramps.ramp_mw
        flow, ramp = ramps.from_both() if inputs.keeps_own_ramps else published
    initial = flow if flow is None or exporting else -flow
    end = TieEnd(
        tie.name, bus, low[start:], high[start:], ramp, initial, tie.reactance, tie.loss_factor / 2
    )
    if tie.shift_degrees:
        end = replace(end, shift_mw=shift_mw(tie)[start:] * (1 if exporting else -1))
    _check_ramps(end, start)
    return end


def _check_ramps(tie: TieEnd, from_period: int) -> None:
    """Follow the range of flows that the tie can reach, and raise if it runs out."""
    if tie.ramp_mw is None:
        return
    low, high = (-np.inf, np.inf) if tie.initial_mw is None else (tie.initial_mw, tie.initial_mw)
    for period, ramp in enumerate(tie.ramp_mw):
        low = max(low - ramp, tie.minimum_mw[period])
        high = min(high + ramp, tie.maximum_mw[period])
        if low > high + 1e-7:
            raise InfeasibleAreaError(
                f"tie {tie.name} cannot ramp into its limits by period {from_period + period}"
            )
