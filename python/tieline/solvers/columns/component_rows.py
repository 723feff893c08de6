"""The quantities and rules of an area's components, as variables and rows."""

from collections.abc import Sequence

import numpy as np

from tieline.common.arrays import Floats
from tieline.solvers.builder import Builder
from tieline.solvers.columns.sparse import Block
from tieline.solvers.components import add_components
from tieline.solvers.problem import Component


class ComponentRows:
    """Variables are a flat [quantity, period].

    limits, row_limits  [(minimum, maximum), variable or row], all finite
    links               marks the rows that join two periods
    at_rest             values from which a descent can start
    chains              the first variable of each quantity that carries over to the next period
    """

    def __init__(self, components: Sequence[Component], periods: int) -> None:
        builder = Builder()
        builder.add(builder.rows(0), builder.variables(0))  # There may be nothing else.
        add_components(builder, components, periods)
        matrix, (row_limits, self.limits) = builder.matrix(), builder.limits()
        # The descent takes a row to bind if a step could reach either limit, whatever its sign.
        out_of_reach = 1 + 2 * abs(matrix) @ np.abs(self.limits).max(axis=0)
        self.row_limits = np.clip(row_limits, -out_of_reach, out_of_reach)
        entries = matrix.tocoo()
        self.rows = Block(entries.row.astype(np.int64), entries.col.astype(np.int64), entries.data)
        self.prices = builder.costs()
        carries = [
            any(name in rule.before for rule in each.rules)
            for each in components
            for name in each.quantities
        ]
        self.chains = periods * np.flatnonzero(carries)
        self.links = np.repeat([bool(r.before) for each in components for r in each.rules], periods)
        self.at_rest = np.reshape(
            [_at_rest(each, name, periods) for each in components for name in each.quantities],
            -1,
        )


def _at_rest(component: Component, name: str, periods: int) -> Floats:
    """Guess a quantity while the others are zero, such as the level of a store that only fills."""
    quantity = component.quantities[name]
    values = np.clip(np.zeros(periods), quantity.minimum, quantity.maximum)
    for rule in component.rules:
        if name in rule.before and name in rule.now:
            now, before, most = (
                np.broadcast_to(each, periods)
                for each in (rule.now[name], rule.before[name], rule.maximum)
            )
            if (now > 0).all() and (before == -now).all():
                values = np.clip(np.cumsum(most / now), quantity.minimum, quantity.maximum)
    return values
