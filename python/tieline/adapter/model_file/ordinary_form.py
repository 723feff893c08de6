"""A model's stores in the one form that the rest of the package knows.

There a level has the number of the period that it ends, and the last one is a variable.
"""

from dataclasses import replace
from functools import lru_cache

import numpy as np
from scipy import sparse

from tieline.adapter.model_file.file import Store
from tieline.adapter.model_file.shape import Shape, Terms
from tieline.adapter.model_file.stores import Level
from tieline.common.name_pattern import PERIOD
from tieline.study.errors import FieldError


@lru_cache(maxsize=4)  # Every check of a plan opens the model again.
def in_ordinary_form(written: Shape, *stores: tuple[str, Store]) -> tuple[Shape, dict[str, Level]]:
    levels = [Level(written, name, store, _by_flows(written, name)) for name, store in stores]
    ends = {each.name: {n - each.shift: v for n, v in each.ends.items()} for each in levels}
    shape = written.having(numbered=written.named.numbered | ends)
    for level in levels:
        shape = _with_last_level(replace(level, shape=shape))
    added = {shape.names[v]: v for v in range(len(written.names), len(shape.names))}
    return shape, {e.name: replace(e, shape=shape, added=added.get(e.name)) for e in levels}


def _by_flows(shape: Shape, name: str) -> str | None:
    """A period's flows lead from the level at its beginning to that at its end."""
    levels = shape.named.numbered[name]
    if shape.numbers[0] - 1 in levels:
        return "end"
    number = shape.numbers[(len(shape.numbers) - 1) // 2]
    rows = shape.balances(levels.get(number), levels.get(number + 1))
    flows = (v for row in rows for v in shape.terms(row) if shape.names[v] != name)
    numbers = {shape.number_of.get(v) for v in flows} & {number, number + 1}
    return None if len(numbers) != 1 else "beginning" if number in numbers else "end"


def _with_last_level(level: Level) -> Shape:
    shape, last = level.shape, level.shape.numbers[-1]
    if level.stated.last_inflow is not None:
        return _for_a_number(level)
    before, opening = level.ends.get(last - 1), level.opening
    has_flows = shape.rows_with(shape.among(v for v, n in shape.number_of.items() if n == last))
    rows = [row for row in shape.balances(before, opening) if has_flows[row]]
    if last in level.ends or opening is None or before is None or not (rows and level.chain):
        return shape
    # A cycle's last balance leads back to the opening. Its end gets a variable, which can give way.
    terms, count = shape.rows(opening), len(shape.names)
    limits = shape.matrix.lower[before], shape.matrix.upper[before]
    shape = _appended(level, {row: terms[row] for row in rows}, *limits)
    ends = sparse.csr_array(([1.0, -1.0], ([0, 0], [count, opening])), (1, count + 1))
    matrix = shape.matrix.with_rows(ends, np.zeros(1), np.zeros(1))
    matrix.rows[rows, opening] = 0
    matrix.rows.eliminate_zeros()
    return shape.having(matrix=matrix, rows=[*shape.named.rows, f"cycle of {level.name}"])


def _for_a_number(level: Level) -> Shape:
    """In an inequality the number is a least level, since what is spilled is the plan's choice."""
    shape, path = level.shape, ("stores", level.name, "last_inflow")
    if (last := shape.numbers[-1]) in level.ends:
        raise FieldError("is for a last level that is a number, but this is a variable", *path)
    rows = level.lone_balances(last - 1, last)
    if len(rows) != 1 or not level.chain:
        raise FieldError("needs one balance in the model's last period", *path)
    # Periods may differ in what leaks away or in the scale of their rows, but not in both.
    row, own = rows[0], shape.terms(rows[0])[level.ends[last - 1]]
    kept = [*map(level.kept, level.chain)]
    weights = [shape.terms(each)[level.ends[n]] for n, each in level.chain.items()]
    if np.allclose(kept, kept[0]):
        weight = -own / kept[0]
    elif np.allclose(weights, weights[0]):
        weight = -np.sign(own) * abs(weights[0])
    else:
        raise FieldError("cannot tell the last level: give that a variable", *path)
    number = (level.stated.last_inflow or 0) - shape.constant(row) / weight
    shape = _appended(level, {row: weight}, number, number if shape.is_equation(row) else np.inf)
    shifts = weight * number * (np.arange(len(shape.named.rows)) == row)
    return shape.having(matrix=shape.matrix.shifted(shifts))


def _appended(level: Level, terms: Terms, lower: float, upper: float) -> Shape:
    shape, named, matrix = level.shape, level.shape.named, level.shape.matrix
    entries = [*terms.values()], ([*terms], [0] * len(terms))
    matrix = replace(
        matrix,
        costs=np.append(matrix.costs, 0),
        lower=np.append(matrix.lower, lower),
        upper=np.append(matrix.upper, upper),
        rows=sparse.hstack([matrix.rows, sparse.csr_array(entries, (len(named.rows), 1))], "csr"),
    )
    last = shape.numbers[-1]
    return shape.having(
        matrix=matrix,
        variables=[*named.variables, level.name.replace(PERIOD, str(last + level.shift))],
        numbered=named.numbered | {level.name: level.ends | {last: len(named.variables)}},
    )
