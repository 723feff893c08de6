"""Finding a series whose period is at another place in its names than where it was read.

The exports' periods are certain. A row that has them dates its other variables, and those whose
names agree date further rows in turn. A family of names is misnumbered if one of its other numbers
follows those dates better. A few matches prove nothing, since a unit's number can be a period's.

A series that is only in budgets has no such dates. It shows by running through the periods at
another place in its names, and not at the one that was read. An honest family can do so by chance,
so a comment in the pattern that names the family settles the matter.
"""

import json
import re
from collections import Counter, defaultdict

import numpy as np

from tieline.adapter.model_file.reading import NamedMatrix
from tieline.common.arrays import Bools, Ints

_NUMBER = re.compile("[0-9]+")
_WORD = re.compile("[A-Za-z]+")
_NEVER = np.iinfo(np.int64).max // 2
_CONVINCING_SHARE = 0.75
# Three fuels in three periods are a coincidence. Names without a period need more evidence.
_FEWEST_IN_BUDGET, _FEWEST_WITHOUT_PERIOD = 3, 6


def misnumbered(
    named: NamedMatrix, numbers: range, exports: Ints, period_pattern: str
) -> tuple[str, str] | None:
    """A variable of such a series, and why its period seems to be another."""
    read = _read(named, numbers)
    first, last = _dates(named, read, exports)
    return _against_dates(named, numbers, read, first, last) or _in_budget(
        named, numbers, first > last, period_pattern
    )


def by_longer_periods(named: NamedMatrix, numbers: range, exports: Ints) -> tuple[str, str] | None:
    """The same for a series that counts hours among quarter-hours, say: its rows run ahead."""
    first, last = _dates(named, _read(named, numbers), exports)
    for series in named.numbered.values():
        found, variables = np.array(sorted(series.items())).T
        ends = last[variables]
        if len(found) < 2 or (first[variables] > ends).any() or found[-1] not in numbers:
            continue
        if (np.diff(ends) >= 2 * np.diff(found)).all() and ends[-1] >= found[-1] + 2:
            advice = "give such a variable the number of its last period"
            return named.variables[variables[-1]], f"whose rows reach {ends[-1]}: {advice}"
    return None


def _read(named: NamedMatrix, numbers: range) -> Ints:
    """Each variable's period by its name."""
    read = np.full(len(named.variables), _NEVER)
    for series in named.numbered.values():
        read[[*series.values()]] = [n if n in numbers else _NEVER for n in series]
    return read


def _against_dates(
    named: NamedMatrix, numbers: range, read: Ints, first: Ints, last: Ints
) -> tuple[str, str] | None:
    # One without a period is never past, which is right if it reaches the last period.
    taken = np.minimum(read, numbers[-1])
    agrees, is_dated = (first <= taken) & (taken <= last), first <= last
    if agrees[is_dated].all():
        return None
    families: dict[tuple[str, int], list[tuple[int, int]]] = defaultdict(list)
    for variable in np.flatnonzero(is_dated).tolist():
        shape = _NUMBER.sub("#", name := named.variables[variable])
        for place, number in enumerate(map(int, _NUMBER.findall(name))):
            if number in numbers:
                families[shape, place].append((variable, number))
    for family in families.values():
        variables, found = np.array(family).T
        begin, end, agreeing = first[variables], last[variables], agrees[variables]
        follows = (begin <= found) & (found <= end)
        if len({*found[follows & ~agreeing].tolist()}) <= len(numbers) / 2:
            follows = (found == begin) | (found == end)  # Few names need closer matches.
        strays = np.flatnonzero(follows & ~agreeing)
        is_better = follows.sum() > max(agreeing.sum(), _CONVINCING_SHARE * len(family))
        if is_better and len({*found[strays].tolist()}) > 1:
            stray = strays[0]
            return named.variables[variables[stray]], f"which by its rows is {found[stray]}"
    return None


def _in_budget(
    named: NamedMatrix, numbers: range, is_undated: Bools, period_pattern: str
) -> tuple[str, str] | None:
    if not is_undated.any():
        return None
    read = {variable: n for series in named.numbered.values() for n, variable in series.items()}
    families: dict[str, list[int]] = defaultdict(list)
    for variable, name in enumerate(named.variables):
        families[_NUMBER.sub("#", name)].append(variable)

    def likeness(found: set[int]) -> float:
        return len(found.intersection(numbers)) / len(found.union(numbers))

    columns = named.matrix.rows.tocsc()
    for shape, family in families.items():
        if (comment := f"(?#{'_'.join(_WORD.findall(shape))})") in period_pattern:
            continue
        undated, taken = (
            [v for v in family if is_undated[v]],
            {read[v] for v in family if v in read},
        )
        if len(undated) < _FEWEST_IN_BUDGET or likeness(taken) > _CONVINCING_SHARE:
            continue
        row, member = columns[:, undated].nonzero()
        in_names = [[*map(int, _NUMBER.findall(named.variables[v]))] for v in undated]
        for found in zip(*in_names, strict=True):
            is_series = likeness({*found}) > _CONVINCING_SHARE
            if not taken:
                is_series = {*found} == {*numbers} and len(numbers) >= _FEWEST_WITHOUT_PERIOD
            # A budget adds up a series over its periods, whereas units have a budget each.
            summed = {(r, found[m]) for r, m in zip(row.tolist(), member.tolist(), strict=True)}
            counts = Counter(r for r, _ in summed).most_common(1)
            if is_series and counts and counts[0][1] >= _FEWEST_IN_BUDGET:
                return named.variables[undated[0]], (
                    f"whose family runs through the periods' numbers in row "
                    f"{named.rows[counts[0][0]]}. If those are not periods, number them otherwise, "
                    f"or set it to {json.dumps(period_pattern + comment)}"
                )
    return None


def _dates(named: NamedMatrix, read: Ints, exports: Ints) -> tuple[Ints, Ints]:
    """For each variable, the first and the last period of its rows, as far as those are known."""
    rows, columns = named.matrix.rows, named.matrix.rows.tocsc()
    first, last = np.full(len(read), _NEVER), np.full(len(read), -_NEVER)
    is_sure, is_seen = np.zeros(len(read), bool), np.zeros(rows.shape[0], bool)
    first[exports] = last[exports] = read[exports]
    newly = exports
    while len(newly):
        is_sure[newly] = True
        reached = np.unique(columns[:, newly].indices)
        reached = reached[~is_seen[reached]]
        is_seen[reached] = True
        row, variable = rows[reached].nonzero()
        sure = is_sure[variable]
        begin, end = np.full(len(reached), _NEVER), np.full(len(reached), -_NEVER)
        np.minimum.at(begin, row[sure], read[variable[sure]])
        np.maximum.at(end, row[sure], read[variable[sure]])
        dated = ~sure & (end - begin <= 1)[row]  # A budget over many periods dates nothing.
        row, variable = row[dated], variable[dated]
        np.minimum.at(first, variable, begin[row])
        np.maximum.at(last, variable, end[row])
        agrees = (first[variable] <= read[variable]) & (read[variable] <= last[variable])
        newly = np.unique(variable[agrees])
    return first, last
