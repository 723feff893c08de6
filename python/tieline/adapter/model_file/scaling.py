"""A model in units of about a MW, whatever units it is written in.

HiGHS drops a coefficient of 1e-9, and its tolerances and the check's are absolute. So a lake in GWh
beside flows in watts would never empty. See journal/stated-meaning.md.
"""

from dataclasses import replace
from functools import lru_cache

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import lsqr

from tieline.adapter.matrix import Matrix
from tieline.adapter.model_file.shape import Shape
from tieline.area.validator.findings import TOLERANCE_MW
from tieline.common.arrays import Floats
from tieline.study.errors import FieldError

# Units are powers of this. So scaling rounds nothing, and leaves most models as they are.
_STEP = 1024.0
_DROPPED = 1e-9  # HiGHS's `small_matrix_value`
_ACCURACY = 1e-6  # HiGHS's `mip_feasibility_tolerance`
_NEGLIGIBLE_MW = 1e-3
_REWEIGHTINGS = 4


@lru_cache(maxsize=4)
def units_of(shape: Shape, *stores: str) -> Floats:
    """For each variable, how much of it goes with a MW. Exports and whole numbers have 1.

    The coefficients are brought nearest to 1 in logarithms (Curtis and Reid, 1972), with one unit
    for each series. Least absolute deviations keep a few tiny coefficients from counting.
    """
    matrix, entries = shape.matrix, shape.matrix.rows.tocoo()
    is_amount = ~(matrix.is_switch() & (matrix.upper == 1)) | np.isin(shape.names, stores)
    is_amount[matrix.integers] = False
    kept = is_amount[entries.col]
    rows, variables, sizes = entries.row[kept], entries.col[kept], _steps(entries.data[kept])
    if (abs(sizes) <= 0.5).all():
        return np.ones(len(is_amount))
    names, series = np.unique(shape.names, return_inverse=True)
    is_scaled = is_amount & ~np.isin(np.arange(len(series)), shape.exports)
    each, count = np.arange(len(rows)), len(matrix.row_lower)
    of_rows = sparse.csr_array((np.ones(len(rows)), (each, rows)), (len(rows), count))
    members = 1.0 * is_scaled[variables], (each, series[variables])
    table = sparse.hstack([of_rows, sparse.csr_array(members, (len(rows), len(names)))])
    weights = np.ones(len(rows))
    for _ in range(_REWEIGHTINGS):
        weighted = sparse.diags_array(weights) @ table
        lengths = np.sqrt((weighted * weighted).sum(axis=0)).clip(min=1e-9)
        found = lsqr(weighted @ sparse.diags_array(1 / lengths), -weights * sizes)[0] / lengths
        weights = 1 / np.sqrt(abs(table @ found + sizes) + 0.02)
    return np.where(is_scaled, _STEP ** found[count:].round()[series], 1)


def scaled(matrix: Matrix, units: Floats) -> tuple[Matrix, Floats]:
    """The same model in those units, and what each row has been divided by."""
    if (units == 1).all():
        return matrix, np.ones(len(matrix.row_lower))
    units = np.pad(units, (0, len(matrix.costs) - len(units)), constant_values=1)
    lower, upper = matrix.lower / units, matrix.upper / units
    rows = sparse.csr_array(matrix.rows @ sparse.diags_array(units))
    matrix = replace(matrix, costs=matrix.costs * units, lower=lower, upper=upper, rows=rows)
    divisors = _STEP ** _steps(matrix.scales()).round()
    rows = sparse.csr_array(sparse.diags_array(1 / divisors) @ rows)
    lower, upper = matrix.row_lower / divisors, matrix.row_upper / divisors
    return replace(matrix, rows=rows, row_lower=lower, row_upper=upper), divisors


def tolerances_for(units: Floats) -> Floats:
    """A large unit may have been rounded up, and that must not loosen the check."""
    return TOLERANCE_MW * np.where(units > 1, units / np.sqrt(_STEP), units)


def row_tolerances(matrix: Matrix, units: Floats) -> Floats:
    """Nothing shows what a share of 0 to 1 is worth, so a row of shares has a solver's accuracy."""
    in_mw, divisors = scaled(matrix, units)
    is_free, is_share = in_mw.lower < in_mw.upper, in_mw.is_switch()
    amounts, shares = (abs(in_mw.rows) @ (is_free & kind) for kind in (~is_share, is_share))
    most = np.where((shares > 0) & (amounts == 0), _ACCURACY * divisors, np.inf)
    return np.asarray(most.clip(max=tolerances_for(divisors) * in_mw.scales().clip(max=1)))


def check_small_coefficients(shape: Shape, units: Floats) -> None:
    """Raise FieldError at one that is dropped even so, although its variable's bounds matter."""
    matrix = scaled(shape.matrix, units)[0]
    entries, sizes = matrix.rows.tocoo(), abs(np.array([matrix.lower, matrix.upper]))
    small = abs(entries.data) / matrix.scales().clip(max=1)[entries.row]
    most = np.where(np.isinf(sizes), 0, sizes).max(axis=0)[entries.col]
    for entry in np.flatnonzero((small <= _DROPPED) & (small * most > _NEGLIGIBLE_MW))[:1]:
        row, variable = shape.named.rows[entries.row[entry]], entries.col[entry]
        raise FieldError(
            f"row {row} gives {shape.named.variables[variable]} so small a coefficient, beside its "
            "others, that a solver would drop it. Leave it out, or use other units",
            "model_file",
        )


def _steps(values: Floats) -> Floats:
    return np.asarray(np.log(abs(values)) / np.log(_STEP))
