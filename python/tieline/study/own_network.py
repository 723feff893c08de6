"""The network of an area with its own solver, as far as ties with a reactance need it."""

import numpy as np

from tieline.common import solver_interface
from tieline.common.arrays import Floats
from tieline.common.power_flow import PowerFlow
from tieline.common.solver_interface import Engine, Solver
from tieline.common.time_limit import interrupted_if_hung
from tieline.study.errors import FieldError
from tieline.study.network import Line, Network
from tieline.study.own_file import closed_ties
from tieline.v1.border_pb2 import Brief


def own_network(engine: Engine, brief: Brief) -> Network | None:
    """The island on which those ties land. Each line is named after the series of its flow."""
    ties = [tie.name for tie in brief.ties if tie.HasField("reactance")]
    if not (ties and isinstance(engine, Solver) and engine.can_relax):
        return None
    with interrupted_if_hung(engine.time_limit_s):
        stated = engine.network()
    if stated is None:
        return None
    ends = [(line.from_bus, line.to_bus) for line in stated.lines.values()]
    buses = list(dict.fromkeys([*stated.tie_bus.values(), *(bus for pair in ends for bus in pair)]))
    number = {bus: index for index, bus in enumerate(buses)}
    pairs = [(number[one], number[other]) for one, other in ends]
    island = dict(zip(buses, PowerFlow(len(buses), pairs, np.ones(len(pairs))).island, strict=True))
    closed = closed_ties(brief)
    landings = [stated.tie_bus[tie] for tie in ties if tie not in closed]
    if len({island[bus] for bus in landings}) > 1:
        raise FieldError("has ties with a reactance at buses that no lines join", "tie_bus")
    if not landings:
        return None
    kept = {bus: np.zeros(brief.periods) for bus in buses if island[bus] == island[landings[0]]}
    past_mw = np.full(brief.from_period, np.inf)
    lines = {
        name: Line.model_construct(
            from_bus=line.from_bus,
            to_bus=line.to_bus,
            reactance=line.reactance,
            limit_mw=np.append(past_mw, line.limit_mw),
            shift_degrees=_degrees(line, brief.from_period),
        )
        for name, line in stated.lines.items()
        if line.from_bus in kept
    }
    # The lines' flows already show what a tie on another island brings, so any bus will do for it.
    tie_bus = {tie: bus if bus in kept else landings[0] for tie, bus in stated.tie_bus.items()}
    return Network.model_construct(load_share=kept, lines=lines, tie_bus=tie_bus, base_mva=1)


def _degrees(line: solver_interface.Line, from_period: int) -> Floats | None:
    """On a base of 1."""
    if line.shift_mw is None:
        return None
    return np.pad(np.degrees(line.reactance * np.asarray(line.shift_mw)), (from_period, 0))
