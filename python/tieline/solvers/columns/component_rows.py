"""The quantities and rules of an area's components, as variables and rows."""

from collections.abc import Sequence

import numpy as np

from tieline.solvers.builder import Builder
from tieline.solvers.columns.sparse import Block
from tieline.solvers.components import add_components
from tieline.solvers.problem import Component


class ComponentRows:
    """Variables are a flat [quantity, period].

    limits, row_limits  [(minimum, maximum), variable or row], all finite
    chains              the first variable of each quantity that carries over to the next period
    """

    def __init__(self, components: Sequence[Component], periods: int) -> None:
        builder = Builder()
        builder.add(builder.rows(0), builder.variables(0))  # There may be nothing else.
        add_components(builder, components, periods)
        matrix, (row_limits, self.limits) = builder.matrix(), builder.limits()
        out_of_reach = 1 + abs(matrix) @ np.abs(self.limits).max(axis=0)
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
