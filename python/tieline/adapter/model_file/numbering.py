"""The numbers by which a model calls its periods."""

import numpy as np

from tieline.adapter import Area
from tieline.adapter.model_file.file import ModelFile
from tieline.adapter.model_file.misnumbered import misnumbered
from tieline.adapter.model_file.reading import NamedMatrix
from tieline.common.arrays import Ints
from tieline.common.known_fields import suggestion
from tieline.common.name_pattern import PERIOD
from tieline.study.errors import FieldError


def period_numbers(file: ModelFile, named: NamedMatrix, area: Area) -> range:
    """As its exports show them."""
    numbered = named.numbered
    for tie in sorted({*area.ties} - {*area.closed_ties, *file.exports}):
        raise FieldError("is missing", "exports", tie)
    count, first = area.from_period + area.periods, None
    tie_of: dict[str, str] = {}
    for tie, name in file.exports.items():
        if name not in numbered:
            reason = f"{name!r} is no series of the model, with {PERIOD} for the period's number"
            raise FieldError(reason + suggestion(name, numbered), "exports", tie)
        if (other := tie_of.setdefault(name, tie)) != tie:
            raise FieldError(f"{name!r} is already the export on {other!r}", "exports", tie)
        if first is None:
            first = min(numbered[name])
            if file.start:  # It may go on beyond the horizon.
                count = max(len(numbered[name]), count if area.start else 0)
        if sorted(numbered[name]) != list(range(first, first + count)):
            reason = f"must have a variable for each of {count} periods, numbered from {first}"
            raise FieldError(f"{name!r} {reason}", "exports", tie)
    if first is None:
        first = min((min(variables) for variables in numbered.values()), default=0)
    return range(first, first + count)


def check_periods(
    file: ModelFile, named: NamedMatrix, numbers: range, periods: Ints, in_run: Ints, exports: Ints
) -> None:
    """If other numbers were taken for the periods, an intraday run would fix the wrong past.

    That shows in the rows that have the exports of one period, which are that period's balance.
    """
    rows, is_export = named.matrix.rows, np.isin(np.arange(len(periods)), in_run)
    others, strays = 0, []
    for row in np.flatnonzero(abs(rows) @ is_export):
        variables = rows.indices[rows.indptr[row] : rows.indptr[row + 1]]
        own, rest = (
            {*periods[variables[is_export[variables]]]},
            variables[~is_export[variables]],
        )
        if len(own) == 1:
            others += len(rest)
            strays += [(row, variable) for variable in rest if periods[variable] not in own]
    if len(strays) > others / 2:
        row, variable = strays[0]
        raise FieldError(
            f"does not find the period of {named.variables[variable]}, which should be "
            f"that of the exports in row {named.rows[row]}",
            "period_pattern",
        )
    # A few strays are usual, such as a store's level in the period before.
    # The names are judged over the whole model, since a horizon's end cuts rows off.
    if found := misnumbered(named, numbers, exports, file.period_pattern):
        reason = "does not find the period of {}, {}".format(*found)
        raise FieldError(reason, "period_pattern")
