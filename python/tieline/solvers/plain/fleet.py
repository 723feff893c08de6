"""All of an area's thermal units, joined to its balances and its reserve."""

import numpy as np

from tieline.area.problem import Unit
from tieline.arrays import Floats, Ints
from tieline.solvers.builder import Builder
from tieline.solvers.plain.capacity import Output, add_output
from tieline.solvers.plain.ramps import add_ramps
from tieline.solvers.plain.startup import add_start_discounts, undiscounted_start_costs
from tieline.solvers.plain.status import Status, add_status, must_be_on
from tieline.solvers.system import System


class Fleet:
    """Adds the units to a System and reads their plans back. Tables are [unit, period]."""

    def __init__(self, builder: Builder, system: System) -> None:
        self._units = units = system.problem.units
        self._shape = shape = (len(units), system.problem.periods)
        self._variables = [_add_unit(builder, system, unit) for unit in units]
        self.on: Ints = np.array([s.on for s, _ in self._variables], np.int64).reshape(shape)
        self.switches: Ints = np.array([(s.start, s.stop) for s, _ in self._variables], np.int64)
        self.must_be_on = np.array([must_be_on(unit) for unit in units], bool).reshape(shape)
        self.must_be_off = np.array([unit.must_be_off for unit in units], bool).reshape(shape)

    def on_fractions(self, values: Floats) -> Floats:
        """Return how far each unit is on, rounded so that a whole 0 or 1 is exactly that."""
        return np.clip(values[self.on].round(9), 0, 1)

    def output_mw(self, values: Floats) -> Floats:
        """Return each unit's output, minimum included."""
        outputs_mw = [
            unit.minimum_mw * values[status.on] + values[output.segments].sum(axis=0)
            for unit, (status, output) in zip(self._units, self._variables, strict=True)
        ]
        return np.reshape(outputs_mw, self._shape)

    def reserve_mw(self, values: Floats) -> Floats:
        """Return each unit's reserve."""
        return np.reshape([values[output.reserve] for _, output in self._variables], self._shape)


def _add_unit(builder: Builder, system: System, unit: Unit) -> tuple[Status, Output]:
    status = add_status(builder, unit, undiscounted_start_costs(unit))
    add_start_discounts(builder, unit, status)
    output = add_output(builder, unit, status)
    add_ramps(builder, unit, status, output)

    builder.add(system.balances[unit.bus], status.on, unit.minimum_mw)
    builder.add(system.balances[unit.bus], output.segments)
    builder.add(system.reserves, output.reserve)
    return status, output
