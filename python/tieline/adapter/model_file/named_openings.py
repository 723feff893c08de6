"""Variables without a number, such as `coal_init`, that are a series' earlier values.

Such a variable stands in a row where the like row of the next period has that series.
"""

from collections.abc import Collection, Iterator
from difflib import SequenceMatcher
from functools import cache
from math import isclose
from typing import NamedTuple

from tieline.adapter.model_file.shape import Shape, Terms


class Place(NamedTuple):
    series: str
    number: int


class NamedOpenings:
    """Those of one model."""

    def __init__(self, shape: Shape) -> None:
        self._shape, self._first = shape, shape.numbers[0]
        self._sizes = shape.matrix.rows.astype(bool).sum(axis=1)
        self.places: dict[int, Place] = {}
        self._rows: dict[int, list[int]] = {}  # by variable, those that do not recur
        begins, is_lone = cache(self._begins), cache(self._is_lone)
        for variable in sorted({*range(len(shape.names))} - shape.number_of.keys()):
            if any(begins(row) and is_lone(row) for row in shape.rows(variable)):
                self._rows[variable] = [*filter(is_lone, shape.rows(variable))]
        # The row that reaches back least has only the latest of a series' earlier values.
        for row in sorted({r for rows in self._rows.values() for r in rows}, key=self._last)[::-1]:
            found = {*self._matches(row)}
            variables = [variable for variable, _ in found]
            self.places |= {v: place for v, place in found if variables.count(v) == 1}

    def opened_by(self, variable: int) -> list[int]:
        """The rows in which it stands for an earlier value. A final level is none of them."""
        return [*filter(self._begins, self._rows[variable])] if variable in self.places else []

    def unexplained(self, levels: Collection[str]) -> Iterator[tuple[int, str]]:
        """Each that only the first period uses, beside a series that other rows carry on."""
        shape = self._shape
        for variable in sorted(self._rows.keys() - self.places.keys()):
            rows = [row for row in shape.rows(variable) if self._numbered(row)]
            beside = {place for row in rows for place in self._numbered(row)}
            if shape.matrix.costs[variable] or rows != self._rows[variable]:
                continue
            if any(map(shape.exports_in, rows)) or any(
                series in levels or number > self._first for series, number in beside
            ):
                continue
            for series, number in sorted(beside):
                each = shape.named.numbered[series]
                if shape.rows(each[number]).keys() & shape.rows(each.get(number + 1)):
                    yield variable, series

    def _matches(self, row: int) -> Iterator[tuple[int, Place]]:
        """By each row that has this one's known terms a period later."""
        shape = self._shape
        unknown = {v: x for v, x in self._named(row).items() if v not in self.places}
        later = {Place(series, n + 1): x for (series, n), x in self._placed(row).items()}
        anchor = max(later, key=lambda place: place.number)
        for other in shape.rows(shape.named.numbered[anchor.series].get(anchor.number)):
            terms = self._placed(other)
            scale = terms[anchor] / later[anchor]
            if not all(isclose(terms.get(place, 0), scale * x) for place, x in later.items()):
                continue
            earlier = {
                Place(series, n - 1): x / scale
                for (series, n), x in terms.items()
                if n <= self._first and (series, n) not in later
                if n - 1 not in shape.named.numbered[series]
            }
            lacking = {v: x for v, x in unknown.items() if v not in shape.terms(other)}
            pairs = [(v, p) for v in lacking for p in earlier if isclose(lacking[v], earlier[p])]
            for pair in pairs:  # Where coefficients are the same, the names must tell.
                rivals = (each for each in pairs if each != pair and {*each} & {*pair})
                if all(self._likeness(*each) < self._likeness(*pair) for each in rivals):
                    yield pair

    def _likeness(self, variable: int, place: Place) -> float:
        return SequenceMatcher(None, self._shape.names[variable], place.series).ratio()

    def _begins(self, row: int) -> bool:
        return any(number == self._first for _, number in self._numbered(row))

    def _is_lone(self, row: int) -> bool:
        """Whether it has periods, and those on either side have fewer rows like it."""
        if not (places := self._numbered(row).keys()):
            return False
        shape, matrix = self._shape, self._shape.matrix

        def rest(like: int) -> object:
            return self._named(like).keys(), matrix.row_lower[like], matrix.row_upper[like]

        def likes(shift: int) -> list[object]:
            moved = {Place(series, number + shift) for series, number in places}
            series, number = max(moved)
            rows = shape.rows(shape.named.numbered[series].get(number))
            as_long = (like for like in rows if self._sizes[like] == self._sizes[row])
            return [rest(like) for like in as_long if self._numbered(like).keys() == moved]

        own = len(likes(0))
        return all(rest(row) not in near and len(near) < own for near in map(likes, (-1, 1)))

    def _last(self, row: int) -> int:
        return max(number for _, number in self._numbered(row))

    def _numbered(self, row: int) -> dict[Place, float]:
        names, numbers, terms = self._shape.names, self._shape.number_of, self._shape.terms(row)
        return {Place(names[v], numbers[v]): x for v, x in terms.items() if v in numbers}

    def _placed(self, row: int) -> dict[Place, float]:
        known = {self.places[v]: x for v, x in self._named(row).items() if v in self.places}
        return self._numbered(row) | known

    def _named(self, row: int) -> Terms:
        return {v: x for v, x in self._shape.terms(row).items() if v not in self._shape.number_of}
