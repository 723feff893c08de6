"""All of an area's thermal units, joined to its balances and its reserve."""

import numpy as np

from tieline.common.arrays import Floats
from tieline.solvers.builder import Builder
from tieline.solvers.plain.capacity import Output, add_output
from tieline.solvers.plain.ramps import add_ramps
from tieline.solvers.plain.startup import add_start_discounts, undiscounted_start_costs
from tieline.solvers.plain.status import Status, add_status, must_be_on
from tieline.solvers.plain.switching import Switching
from tieline.solvers.problem import Unit
from tieline.solvers.system import System


class Fleet:
    """Adds the units to a System and reads their plans back. Tables are [unit, period]."""

    def __init__(self, builder: Builder, system: System) -> None:
        self._units = units = system.problem.units
        self._shape = shape = (len(units), system.problem.periods)
        self._variables = [_add_to_system(builder, system, unit) for unit in units]
        statuses = [status for status, _ in self._variables]
        self.switching = Switching(
            on=np.array([status.on for status in statuses], np.int64).reshape(shape),
            starts=np.array([status.start for status in statuses], np.int64).reshape(shape),
            stops=np.array([status.stop for status in statuses], np.int64).reshape(shape),
            must_be_on=np.array([must_be_on(unit) for unit in units], bool).reshape(shape),
            must_be_off=np.array([unit.must_be_off for unit in units], bool).reshape(shape),
        )

    def on_fractions(self, values: Floats) -> Floats:
        """Return how far each unit is on, rounded so that a whole 0 or 1 is exactly that."""
        return np.clip(values[self.switching.on].round(9), 0, 1)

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


def add_unit(builder: Builder, unit: Unit) -> tuple[Status, Output]:
    """Add a unit's own variables and rules."""
    status = add_status(builder, unit, undiscounted_start_costs(unit))
    add_start_discounts(builder, unit, status)
    output = add_output(builder, unit, status)
    add_ramps(builder, unit, status, output)
    return status, output


def _add_to_system(builder: Builder, system: System, unit: Unit) -> tuple[Status, Output]:
    status, output = add_unit(builder, unit)
    builder.add(system.balances[unit.bus], status.on, unit.minimum_mw)
    builder.add(system.balances[unit.bus], output.segments)
    builder.add(system.reserves, output.reserve)
    return status, output
