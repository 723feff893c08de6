"""An area's components as part of a linear programme."""

from collections.abc import Sequence

import numpy as np

from tieline.common.arrays import Ints
from tieline.solvers.builder import Builder
from tieline.solvers.conflict import conflict
from tieline.solvers.problem import Component, Quantity
from tieline.solvers.program import InfeasibleError, Program


def quantities(components: Sequence[Component]) -> list[Quantity]:
    """Return them in the order of every table over quantities."""
    return [quantity for each in components for quantity in each.quantities.values()]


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
                builder.add(rows[1:], variables[name][:-1], np.broadcast_to(weight, periods)[1:])
        added += variables.values()
    return np.array(added, np.int64).reshape(-1, periods)


def can_keep_rules(components: Sequence[Component], periods: int) -> bool:
    """Solvers take this for granted."""
    if any((each.minimum > each.maximum).any() for each in quantities(components)):
        return False
    if any(each.rules for each in components):
        variables = add_components(builder := Builder(), components, periods)
        builder.add(builder.rows(0), builder.variables(0))  # The rules may all be empty.
        program = Program(builder, money_unit=1, presolve=True)
        program.set_costs(variables, 0)
        try:
            program.solve()
        except InfeasibleError:
            return False
    return True


def conflict_in(component: Component, periods: int, first_period: int) -> str:
    """Says where it cannot keep its rules, if that can be found."""
    variables = add_components(builder := Builder(), [component], periods)
    builder.add(builder.rows(0), builder.variables(0))  # The rules may all be empty.
    row_limits, limits = builder.limits()
    series = dict(zip(component.quantities, variables, strict=True))
    return conflict(builder.matrix().tocsr(), row_limits, limits, series, first_period)
