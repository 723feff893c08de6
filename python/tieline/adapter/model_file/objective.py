"""A model's costs: the totals that add them up, and whether they have a lower bound."""

from collections.abc import Mapping

import numpy as np
from scipy.optimize import Bounds, LinearConstraint, milp

from tieline.adapter.matrix import Matrix
from tieline.adapter.model_file.shape import Shape
from tieline.common.arrays import Floats
from tieline.common.known_fields import suggestion
from tieline.common.name_pattern import filled
from tieline.study.errors import FieldError
from tieline.study.statements import check_fits, expanded

_NOISE = 1e-6


def stated_totals(stated: Mapping[str, str], shape: Shape) -> dict[str, str]:
    names = {name for name, variable in shape.index.items() if not shape.has_period[variable]}
    check_fits(stated, names, "totals", "variable without a period")
    return {n: filled(row, texts) for n, (row, texts) in expanded(stated, names, "totals").items()}


def possible_totals(shape: Shape) -> dict[str, str]:
    """Each variable without a period that has a cost, or would get one, and an equation of it.

    A total and a priced slack have the same rows, so this only words the question.
    """
    is_free, found = ~shape.has_period & ~shape.is_fixed, dict[str, str]()
    queue = np.flatnonzero(is_free & (shape.matrix.costs != 0)).tolist()
    for total in queue:
        rows = (row for row in shape.rows(total) if shape.is_equation(row))
        for row in [row for row in rows if shape.named.rows[row] not in found.values()][:1]:
            found[shape.named.variables[total]] = shape.named.rows[row]
            queue += [v for v in shape.terms(row) if is_free[v] and v not in queue]
    return found


def direct_costs(shape: Shape, totals: Mapping[str, str]) -> tuple[Floats, float]:
    """The costs and their constant, with each total's moved to the variables that it adds up."""
    costs, constant, rows = shape.matrix.costs.copy(), shape.named.constant, {}
    for name, row_name in totals.items():
        own = {shape.named.rows[row]: row for row in shape.rows(shape.index[name])}
        if row_name not in own or not shape.is_equation(own[row_name]):
            reason = f"{row_name!r} is no equation that has this variable"
            raise FieldError(reason + suggestion(row_name, own.keys() - {row_name}), "totals", name)
        rows[shape.index[name]] = own[row_name]
    for _ in range(len(rows) + 1):  # One total may add up others.
        if not (costed := [total for total in rows if costs[total]]):
            return costs, constant
        for total in costed:
            terms = shape.terms(rows[total])
            price = costs[total] / terms[total]
            costs[[*terms]] -= price * np.array([*terms.values()])
            costs[total], constant = 0, constant + price * shape.matrix.row_lower[rows[total]]
    raise FieldError("is a part of its own sum", "totals", shape.named.variables[costed[0]])


def unbounded(matrix: Matrix) -> int | None:
    """A variable of a direction in which the cost falls without end, if there is one."""
    falls = np.where(matrix.costs > 0, matrix.lower, np.where(matrix.costs < 0, matrix.upper, 0))
    if np.isfinite(falls).all():
        return None
    sides = (np.where(np.isinf(x), x, 0) for x in (matrix.row_lower, matrix.row_upper))
    steps = Bounds(-1.0 * np.isinf(matrix.lower), 1.0 * np.isinf(matrix.upper))
    ray = milp(matrix.costs, constraints=LinearConstraint(matrix.rows, *sides), bounds=steps).x
    changes = matrix.costs * (0 if ray is None else ray)
    return int(changes.argmin()) if changes.sum() < -_NOISE * (1 + abs(changes).sum()) else None
