"""The variables before a model's first period, and the series that they continue."""

import json
from collections.abc import Iterator, Mapping
from typing import NamedTuple

import numpy as np

from tieline.adapter.model_file.file import STAYS, Carry, InAGap
from tieline.adapter.model_file.shape import Shape
from tieline.adapter.model_file.stores import Level
from tieline.common.known_fields import suggestion
from tieline.common.name_pattern import NEGATIVE, PERIOD, filled
from tieline.study.errors import FieldError
from tieline.study.statements import check_fits, expanded

_KEY = "carried"


class Opening(NamedTuple):
    """A variable that has a series' value so many periods before the first."""

    series: str
    lag: int
    in_a_gap: InAGap


class Carried:
    """What `carried` and `stores` state, by variable."""

    def __init__(
        self, shape: Shape, stated: Mapping[str, Carry], levels: Mapping[str, Level]
    ) -> None:
        self._shape, self._levels = shape, levels
        numbered = shape.named.numbered.items()
        self._whole_series = {name for name, each in numbered if {*shape.numbers} <= each.keys()}
        series = {key: carry for key, carry in stated.items() if PERIOD in key}
        check_fits(series, shape.named.numbered, _KEY)
        whole = {n: c for n, (c, _) in expanded(series, shape.named.numbered, _KEY).items()}
        for name in (name for name, carry in whole.items() if carry.source or carry.lag):
            raise FieldError('is a whole series, and can have only "in_a_gap"', _KEY, name)
        self.as_stated = {name for name, carry in whole.items() if carry.is_as_stated}
        self.listed = self._by_variable({k: c for k, c in stated.items() if k not in series})
        openings = {
            level.opening: Opening(name, 1, STAYS)
            for name, level in levels.items()
            if level.opening is not None and level.opening not in self.listed
        }
        openings |= {v: opening for v, opening in self.listed.items() if opening}
        self.openings = {v: o for v, o in openings.items() if o.series not in self.as_stated}
        self.in_a_gap = {opening.series: opening.in_a_gap for opening in openings.values()}
        self.in_a_gap |= {name: c.in_a_gap for name, c in whole.items() if c.in_a_gap}

    def _by_variable(self, stated: Mapping[str, Carry]) -> dict[int, Opening | None]:
        """A pattern passes over the periods' own variables, unless it has a negative number."""
        shape, found = self._shape, dict[int, Opening | None]()
        before = {name for name, v in shape.index.items() if not shape.has_period[v]}
        for is_signed in False, True:
            keys = {key: carry for key, carry in stated.items() if (NEGATIVE in key) == is_signed}
            names = shape.index.keys() if is_signed else before | (shape.index.keys() & keys)
            check_fits(keys, names, _KEY, "variable before the first period")
            for name, (carry, texts) in expanded(keys, names, _KEY).items():
                found.setdefault(shape.index[name], self._opening(name, carry, texts))
        return found

    def _opening(self, name: str, carry: Carry, texts: dict[str, str]) -> Opening | None:
        shape, variable, first = self._shape, self._shape.index[name], self._shape.numbers[0]
        if carry.is_as_stated and not carry.lag:
            return None
        series = filled(carry.source or "", texts)
        if series not in shape.named.numbered and series not in shape.index:
            reason = (
                f"{series!r} is no series of the model{suggestion(series, shape.named.numbered)}"
            )
            raise FieldError(reason, _KEY, name, "from")
        level, lag = self._levels.get(series), carry.lag or 1
        if shape.names[variable] == series:
            lag = first - shape.number_of.get(variable, first)
        elif NEGATIVE in texts:
            lag = first + (level.shift if level else 0) + int(texts[NEGATIVE])
        elif shape.names[variable] in self._whole_series and shape.number_of[variable] != first:
            raise FieldError(f"belongs to the series {shape.names[variable]}", _KEY, name)
        if lag < 1 or lag != (carry.lag or lag):
            raise FieldError(f"is {lag} periods before the first, by its number", _KEY, name)
        members = [*shape.named.numbered.get(series, {}).values()] or [shape.index[series]]
        if variable in shape.integers and shape.integers.isdisjoint({*members} - {variable}):
            raise FieldError(f"is a whole number, but {series} is not", _KEY, name)
        if not (carry.in_a_gap or level):
            reason = (
                f"is missing. Say what {series} does in periods without a plan: "
                '"stays" for a status or a count, "zero" for a start or a flow, {"moves_by": RAMP} '
                'for an output, or "as_stated"'
            )
            raise FieldError(reason, _KEY, name, "in_a_gap")
        return Opening(series, lag, carry.in_a_gap or STAYS)

    def check(self) -> None:
        """Raise FieldError if later periods' rows have another series in an opening's place."""
        shape = self._shape
        for variable, (series, lag, _) in self.openings.items():
            rows = shape.rows(variable) if shape.names[variable] != series else ()
            shown = {shape.names[v] for row in rows for v in self._in_place_of(variable, row, lag)}
            if shown and series not in shown:
                reason = f"is {series!r}, but later periods' rows have {min(shown)!r} in its place"
                raise FieldError(reason, _KEY, shape.named.variables[variable], "from")

    def _in_place_of(self, variable: int, row: int, lag: int) -> Iterator[int]:
        """The first period's variables that a like row has there, so many periods later."""
        shape, terms = self._shape, self._shape.terms(row)
        moved = {shape.moved(v, lag): x for v, x in terms.items() if v not in self.openings}
        begins = shape.matrix.rows.indptr  # Lengths come first, since a balance has every unit.
        for other in shape.rows(next((v for v in moved if v not in terms), None)):
            is_as_long = begins[other + 1] - begins[other] == len(terms)
            if is_as_long and moved.items() <= (later := shape.terms(other)).items():
                same = (v for v in later if v not in moved and later[v] == terms[variable])
                yield from (v for v in same if shape.number_of.get(v) == shape.numbers[0])

    def is_opened(self, level: Level) -> bool:
        """Whether the file or the model says where the store's opening level is."""
        is_variable = level.opening is not None or any(
            opening[:2] == (level.name, 1) for opening in self.openings.values()
        )
        is_number = level.stated.first_inflow is not None or level.name in self.as_stated
        return is_variable or is_number or bool(level.cycle)

    def unlisted(self) -> list[int]:
        """The variables without a period that are in a row with any period but the last."""
        shape = self._shape
        is_earlier = shape.has_period.copy()
        is_earlier[[v for v, n in shape.number_of.items() if n >= shape.numbers[-1]]] = False
        is_earlier[[*self.openings]] = False
        found = shape.variables_in(shape.rows_with(is_earlier)) & ~shape.has_period
        for name, variables in shape.named.numbered.items():
            # Pyomo writes `coal[-1]` as `coal(_1)`, and PuLP writes `coal_-1` as `coal__1`.
            unsigned = name.replace("_" + PERIOD, PERIOD)
            may_be_signed = f"(_{PERIOD}" in name or f"__{PERIOD}" in name
            if name in self.as_stated:
                found[[*variables.values()]] = False
            elif may_be_signed and unsigned in shape.named.numbered and 0 not in variables:
                found[[*variables.values()]] = unsigned not in self.as_stated
        found[[*self.listed, *self.openings]] = False
        return np.flatnonzero(found).tolist()

    def unopened(self) -> Iterator[str]:
        """The series whose earlier values are numbers in the first rows, or are left out."""
        shape, lags = self._shape, {opening[:2] for opening in self.openings.values()}
        settled, reaches, first = (
            self.as_stated | self._levels.keys(),
            self._reaches(),
            shape.numbers[0],
        )
        for variable in {*self.listed, *self.unlisted()} - self.openings.keys():
            if shape.number_of.get(variable, first) < first:
                settled.add(shape.names[variable])
                continue
            # One that only the first periods use may stand for a series of their rows.
            beside = {v for row in shape.rows(variable) for v in shape.terms(row) if v != variable}
            last = max((shape.number_of.get(v, first) for v in beside), default=first)
            settled |= {
                shape.names[v] for v in beside if last - first < reaches.get(shape.names[v], 0)
            }
        for name, reach in reaches.items():
            if name not in settled and any((name, n + 1) not in lags for n in range(reach)):
                yield name

    def _reaches(self) -> dict[str, int]:
        """How far back the rows of two periods in succession both have a series."""
        shape, entries = self._shape, self._shape.matrix.rows.tocoo()
        names, series = np.unique(shape.names, return_inverse=True)
        periods = np.array([shape.number_of.get(v, 0) for v in range(len(series))])
        is_open = shape.has_period.copy()
        is_open[[*self.listed, *self.unlisted()]] = False
        counts = is_open[entries.col]
        for level in self._levels.values():
            if not level.chain:  # Its rows add up all flows since the opening.
                counts &= ~np.isin(
                    entries.row, [r for v in level.ends.values() for r in shape.rows(v)]
                )
        rows, variables = entries.row[counts], entries.col[counts]
        latest = np.full(len(shape.matrix.row_lower), periods.min(initial=0))
        np.maximum.at(latest, rows, periods[variables])
        found = np.array([series[variables], latest[rows] - periods[variables], latest[rows]])
        seen = {*zip(*found[:, found[1] > 0].tolist(), strict=True)}
        recurring = sorted((s, lag) for s, lag, period in seen if (s, lag, period + 1) in seen)
        return {str(names[each]): lag for each, lag in recurring}

    def line_for(self, variable: int) -> str:
        shape, name = self._shape, self._shape.named.variables[variable]
        series = shape.names[variable] if variable in shape.number_of else "SERIES"
        if shape.has_period[variable]:
            name = series.replace(PERIOD, NEGATIVE)
            series = series.replace("_" + PERIOD, PERIOD)
        rule = {} if series in self._levels else {"in_a_gap": "RULE"}
        return f"{json.dumps(name)}: {json.dumps({'from': series} | rule)}"
