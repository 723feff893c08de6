"""An area's components as part of a linear programme."""

from collections.abc import Sequence

import numpy as np

from tieline.common.arrays import Ints
from tieline.solvers.builder import Builder
from tieline.solvers.problem import Component, Quantity


def quantities(components: Sequence[Component]) -> list[tuple[int, Quantity]]:
    """Return each with its bus, in the order of every table over quantities."""
    return [(each.bus, quantity) for each in components for quantity in each.quantities.values()]


def add_components(builder: Builder, components: Sequence[Component], periods: int) -> Ints:
    """Add their own variables and rules. Return the variables, [quantity, period]."""
    added: list[Ints] = []
    for component in components:
        variables = {
            name: builder.variables(periods, each.minimum, each.maximum, each.price)
            for name, each in component.quantities.items()
        }
        for rule in component.rules:
            rows = builder.rows(periods, rule.minimum, rule.maximum)
            for name, weight in rule.now.items():
                builder.add(rows, variables[name], weight)
            for name, weight in rule.before.items():
                builder.add(rows[1:], variables[name][:-1], weight)
        added += variables.values()
    return np.array(added, np.int64).reshape(-1, periods)
