"""An area with a pglib-uc file, as an external program sees it.

The program gets a pglib-uc file of the open periods alone, in which the past has become the
initial conditions. It therefore needs no notion of an intraday run, and Tieline's own validator
checks its plans.
"""

from collections.abc import Mapping
from types import SimpleNamespace
from typing import Any, cast

import numpy as np
from numpy.typing import ArrayLike

from tieline.area.engines.own.model import INTEGER_TOLERANCE, FaultySolutionError, table_of
from tieline.area.model.assemble import Dispatch, assemble_plan
from tieline.area.model.build import build_problem
from tieline.area.model.build_unit import state_at
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import SHED, Plan, UnitPlan
from tieline.common.arrays import Bools, Floats
from tieline.common.solver_interface import Area
from tieline.solvers.money import typical_price
from tieline.solvers.problem import Unit
from tieline.study.for_program import check_for_program
from tieline.study.network import Network
from tieline.study.times import MS, start_of


class PglibView:
    """Writes the file for one run, and reads the plans that come back."""

    def __init__(self, inputs: AreaInputs) -> None:
        check_for_program(f"areas/{inputs.name}.json", inputs.file)
        self._inputs, self.problem = inputs, build_problem(inputs)
        # A file cannot cap shedding, so the area then sheds just that much, and the program none.
        caps = (relief for relief in self.problem.reliefs if inputs.caps and relief.name == SHED)
        self._capped = next(caps, None)

    def area(self) -> Area:
        brief, problem = self._inputs.brief, self.problem
        period, start = brief.period_ms * MS, start_of(brief)
        return Area(
            file=self._file(),
            ties=[tie.name for tie in problem.ties],
            periods=problem.periods,
            from_period=0,
            period_hours=period.total_seconds() / 3600,
            past={},
            start=start + brief.from_period * period if start else None,
        )

    def plan(self, exports_mw: Floats, series: Mapping[str, ArrayLike]) -> Plan:
        problem = self.problem

        def table(names: list[str]) -> Floats:
            return table_of("plan", series, names, problem.periods)

        on, output_mw, reserve_mw = (
            table([f"thermal/{unit.name}/{field}" for unit in problem.units])
            for field in ("on", "mw", "reserve_mw")
        )
        for row, period in np.argwhere(np.abs(on - (on > 0.5)) > INTEGER_TOLERANCE):
            name, value = problem.units[row].name, on[row, period]
            raise FaultySolutionError(
                f"thermal/{name}/on is {value:.4g} in open period {period}, and must be 0 or 1"
            )
        series = {
            **{relief.name: np.zeros(problem.periods) for relief in problem.reliefs},
            **series,
            **({SHED: self._capped.maximum_mw} if self._capped else {}),
        }
        dispatch = SimpleNamespace(
            exports_mw=exports_mw,
            on=on,
            output_mw=output_mw,
            reserve_mw=reserve_mw,
            renewable_mw=table([f"renewable/{farm.name}" for farm in problem.renewables]),
            relief_mw=table([relief.name for relief in problem.reliefs]),
        )
        return assemble_plan(self._inputs, problem, cast(Dispatch, dispatch))

    def overcharge(self) -> float:
        """The most by which the file can charge a plan more than its true cost.

        A program may overlook `in_service`. Its plans are checked, but its bound is then void.
        So it is after a gap, since the file can give only one of a unit's possible initial outputs.
        """
        if any(unit.initial_most_mw is not None for unit in self.problem.units):
            return np.inf
        if any(closed.any() and not closed.all() for closed in self._in_service()):
            return np.inf
        unseen = self._capped.price * float(self._capped.maximum_mw.sum()) if self._capped else 0
        return sum(_overcharge(u, self._held_periods(u)) for u in self.problem.units) - unseen

    def _file(self) -> dict[str, Any]:
        file, problem = self._inputs.file, self.problem
        shed_mw = self._capped.maximum_mw if self._capped else 0
        document = {
            "time_periods": problem.periods,
            "demand": (problem.demand_mw - shed_mw).tolist(),
            "reserves": problem.reserve_mw.tolist(),
            "thermal_generators": {unit.name: self._unit(unit) for unit in problem.units},
            "renewable_generators": {
                farm.name: {
                    "name": farm.name,
                    "power_output_minimum": farm.minimum_mw.tolist(),
                    "power_output_maximum": farm.maximum_mw.tolist(),
                }
                for farm in problem.renewables
            },
            "network": self._network(file.network) if file.network else None,
            "shedding_price": None if self._capped else file.shedding_price,
            "reserve_shortfall_price": file.reserve_shortfall_price,
            "typical_price": typical_price(problem.units) or 1.0,
            "single_bus": not problem.lines,
        }
        return {key: value for key, value in document.items() if value is not None}

    def _held_periods(self, unit: Unit) -> int:
        """For how long the file says that the unit has been on, or off."""
        brief, generator = self._inputs.brief, self._inputs.file.thermal_generators[unit.name]
        past = self._inputs.past.thermal.get(unit.name, UnitPlan.off(brief.periods))
        state = state_at(generator, self._inputs.as_it_was(unit.name, past), brief.from_period)
        has_just_tripped = state.on != unit.initially_on
        return 1 if has_just_tripped else max(state.held_periods, 1)

    def _unit(self, unit: Unit) -> dict[str, Any]:
        generator = self._inputs.file.thermal_generators[unit.name]
        on, held = unit.initially_on, self._held_periods(unit)
        curve = zip(
            (unit.minimum_mw + unit.curve_mw).tolist(), unit.curve_cost.tolist(), strict=True
        )
        obliged = zip(unit.must_be_on.tolist(), unit.must_be_off.tolist(), strict=True)
        return generator.model_dump() | {
            "name": unit.name,
            "must_run": int(unit.must_be_on.all()),
            "unit_on_t0": int(on),
            "power_output_t0": _initial_mw(unit, generator.power_output_t0),
            "ramp_up_limit": unit.ramp_up_mw,
            "time_up_t0": held * on,
            "time_down_t0": held * (not on),
            "piecewise_production": [{"mw": mw, "cost": cost} for mw, cost in curve],
            "fixed_on": [1 if runs else 0 if rests else None for runs, rests in obliged],
            "trips_at": unit.trips_at,
        }

    def _in_service(self) -> list[Bools]:
        """For each line, in the open periods."""
        network, brief = self._inputs.file.network, self._inputs.brief
        rows = network.in_service() if network else ()
        return [np.broadcast_to(row, brief.periods)[brief.from_period :] for row in rows]

    def _network(self, network: Network) -> dict[str, Any]:
        first, lines = self._inputs.brief.from_period, {}
        for (name, line), closed in zip(network.lines.items(), self._in_service(), strict=True):
            if closed.any():
                ends = line.model_dump(by_alias=True, include={"from_bus", "to_bus", "reactance"})
                lines[name] = ends | {"limit_mw": line.limit_mw[first:].tolist()}
                lines[name] |= {} if closed.all() else {"in_service": closed.astype(int).tolist()}
        return {
            "load_share": dict(
                zip(network.load_share, self.problem.load_share.tolist(), strict=True)
            ),
            "lines": lines,
            "generator_bus": network.generator_bus,
            "tie_bus": network.tie_bus,
        }


def _initial_mw(unit: Unit, last_mw: float) -> float:
    """After a gap it has stayed where it was, unless it has had to come down for an outage."""
    if unit.initial_most_mw is None or not unit.initially_on or unit.must_be_off.any():
        return unit.initial_mw
    return min(max(last_mw, unit.initial_mw), unit.initial_most_mw)


def _overcharge(unit: Unit, held_periods: int) -> float:
    """In a file's first periods, pglib-uc's (7) goes by the rest before them, even for a restart.

    The run's own horizon began earlier, so there such a restart may be hot where here it is cold.
    """
    if unit.initially_on:
        return 0.0
    period = np.arange(len(unit.must_be_off))
    excess = np.zeros(len(period))
    for category in unit.startups[:-1]:
        earliest_restart = unit.min_up_periods + max(category.min_lag, unit.min_down_periods)
        early_restart = (period >= earliest_restart) & (period + 1 < category.max_lag)
        truly_open = category.always_open | (category.opened_by_stop & early_restart)
        missed = truly_open & (period + held_periods >= category.max_lag) & ~unit.must_be_off
        excess = np.maximum(excess, missed * (unit.startups[-1].cost - category.cost))
    if not excess.any():
        return 0.0
    starts = np.ptp(np.flatnonzero(excess)) // (unit.min_up_periods + unit.min_down_periods) + 1
    return float(starts * excess.max())
