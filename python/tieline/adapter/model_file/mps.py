"""The linear part of the MPS format, fixed or free, with names that have no spaces."""

import re
from collections.abc import Callable, Iterator
from math import inf

from tieline.adapter.model_file.draft import INFINITIES, NOT_LINEAR, NUMBER, Draft, LineError

_NUMBER = re.compile(f"[-+]?(?:{'|'.join([NUMBER, *INFINITIES])})", re.IGNORECASE | re.ASCII)
_SENSE = re.compile(r"(MAX|MIN)(?:IMI[SZ]E|IMUM)?", re.IGNORECASE)
_SENSE_COMMENT = re.compile(r"\*\s*SENSE\s*:\s*(M(?:AX|IN)\S*)", re.IGNORECASE)  # PuLP's
_HEADINGS_WITH_WORDS = ("NAME", "OBJSENSE", "OBJNAME")
_OTHER_SECTIONS = ("QUADOBJ", "QMATRIX", "QSECTION", "QCMATRIX", "CSECTION", "SOS", "SETS")
_MORE_ROWS = ("LAZYCONS", "USERCUTS")  # These hold like any others.
_BOUNDS_WITH_VALUE = ("UP", "LO", "FX", "UI", "LI")
_BOUNDS_WITHOUT = {"FR": (-inf, inf), "MI": (-inf, None), "PL": (None, inf), "BV": (None, None)}


def read_mps(lines: list[str]) -> Draft:
    return _Reader().read(lines)


class _Reader:
    def __init__(self) -> None:
        self._draft, self._line, self._section = Draft(), 0, ""
        self._maximise: bool | None = None
        self._objective = ""
        self._kinds: dict[str, str] = {}  # of the rows
        self._rows: dict[str, int] = {}  # all but those of kind N
        self._in_markers = False
        self._first_lines: dict[str, int] = {}  # of the variables
        self._entries: set[tuple[str, str]] = set()
        self._sets: dict[str, str] = {}  # by section
        # By section and row: the value, and its line.
        self._sides: dict[str, dict[str, tuple[float, int]]] = {"RHS": {}, "RANGES": {}}

    def read(self, lines: list[str]) -> Draft:
        readers: dict[str, Callable[[list[str]], None]] = {
            "OBJSENSE": self._sense,
            "OBJNAME": self._objective_name,
            "ROWS": self._row,
            "COLUMNS": self._column,
            "RHS": self._side,
            "RANGES": self._side,
            "BOUNDS": self._bound,
        }
        for self._line, line in enumerate(lines, 1):
            if comment := _SENSE_COMMENT.match(line.strip()):
                self._sense([comment[1]])
            if not (words := line.split()) or words[0].startswith("*"):
                continue
            if self._section == "ENDATA":
                raise self._error("expected nothing after ENDATA")
            first = words[0].upper()
            if first in _OTHER_SECTIONS and not line[0].isspace():
                self._section, words, heading_line = first, words[1:], self._line
            elif first in _MORE_ROWS and self._section == "ROWS":
                words = []
            elif first in _HEADINGS_WITH_WORDS and (not line[0].isspace() or not self._kinds):
                self._section, words = first, [] if first == "NAME" else words[1:]
            elif len(words) == 1 and first in (*readers, "ENDATA"):
                self._section, words = first, []
            if words and self._section in _OTHER_SECTIONS:  # An empty one does no harm.
                raise LineError(heading_line, NOT_LINEAR)
            if words and self._section not in readers:
                raise self._error(f"expected a section, but found {words[0]!r}")
            if words:
                readers[self._section](words)
        return self._finish()

    def _finish(self) -> Draft:
        draft = self._draft
        if self._section != "ENDATA":
            raise self._error("expected ENDATA, but found the end of the file")
        if self._objective and self._kinds.get(self._objective) != "N":
            raise self._error(f"OBJNAME names {self._objective}, which is no row of kind N")
        draft.maximise = bool(self._maximise)
        side, line = self._sides["RHS"].get(self._objective, (0, 0))
        draft.add_constant(line, -side)
        for name, row in self._rows.items():
            kind, (side, line) = self._kinds[name], self._sides["RHS"].get(name, (0, 0))
            width, line = self._sides["RANGES"].get(name, (0 if kind == "E" else inf, line))
            is_below = kind == "L" or (kind == "E" and width < 0)
            end = (-inf if is_below else inf) if abs(width) == inf else None
            if is_below:
                draft.limit(line, row, end or side - abs(width), side)
            else:
                draft.limit(line, row, side, end or side + abs(width))
        for name, variable in draft.variables.items():
            if variable in draft.integers and not draft.is_bounded(variable):
                reason = f"the integer {name} needs a bound, since only some take it for a binary"
                raise LineError(self._first_lines[name], reason)
        return draft

    def _sense(self, words: list[str]) -> None:
        if not (match := _SENSE.fullmatch(" ".join(words))):
            raise self._error(f"expected MAX or MIN, but found {' '.join(words)!r}")
        maximise = match[1].upper() == "MAX"
        if self._maximise not in (None, maximise):
            raise self._error("the file says both to maximise and to minimise")
        self._maximise = maximise

    def _objective_name(self, words: list[str]) -> None:
        if len(words) != 1 or self._objective or self._kinds:
            raise self._error("OBJNAME must name one row, and come before ROWS")
        self._objective = words[0]

    def _row(self, words: list[str]) -> None:
        if len(words) != 2 or (kind := words[0].upper()) not in ("N", "L", "G", "E"):
            raise self._error("expected N, L, G or E, and a name without spaces")
        if (name := words[1]) in self._kinds:
            raise self._error(f"there is already a row {name}")
        self._kinds[name] = kind
        if kind != "N":
            self._rows[name] = self._draft.row(name)
        else:
            self._objective = self._objective or name

    def _column(self, words: list[str]) -> None:
        draft, name = self._draft, words[0]
        if len(words) == 3 and words[1] == "'MARKER'":
            if words[2] != (wanted := "'INTEND'" if self._in_markers else "'INTORG'"):
                raise self._error(f"expected the marker {wanted}")
            self._in_markers = not self._in_markers
            return
        variable = draft.variable(name)
        if self._first_lines.setdefault(name, self._line) == self._line and self._in_markers:
            draft.integers.add(variable)
        if self._in_markers != (variable in draft.integers):
            raise self._error(f"{name} is both inside and outside the markers of integers")
        for row, value in self._pairs(words[1:]):
            if (name, row) in self._entries:
                raise self._error(f"{name} already has a coefficient in row {row}")
            self._entries.add((name, row))
            if row in self._rows or row == self._objective:
                draft.add(self._line, self._rows.get(row), variable, value)

    def _side(self, words: list[str]) -> None:
        if len(words) % 2:
            self._check_set(words.pop(0))
        for row, value in self._pairs(words):
            if row in self._sides[self._section]:
                raise self._error(f"row {row} already has a value in {self._section}")
            if self._section == "RANGES" and row not in self._rows:
                raise self._error(f"row {row} is of kind N, and cannot have a range")
            self._sides[self._section][row] = value, self._line

    def _bound(self, words: list[str]) -> None:
        draft, kind, rest = self._draft, words[0].upper(), words[1:]
        if kind not in (*_BOUNDS_WITH_VALUE, *_BOUNDS_WITHOUT):
            raise self._error(NOT_LINEAR if kind in ("SC", "SI") else f"{kind} is no kind of bound")
        has_value = kind in _BOUNDS_WITH_VALUE or len(rest) == 3
        if len(rest) == 2 + has_value:
            self._check_set(rest.pop(0))
        if len(rest) != 1 + has_value:
            raise self._error(f"expected a variable{' and a number' * has_value} after {kind}")
        if (name := rest[0]) not in draft.variables:
            raise self._error(f"{name} is not among the COLUMNS")
        if kind in _BOUNDS_WITHOUT:
            lower, upper = _BOUNDS_WITHOUT[kind]
        else:
            value = self._number(rest[1])
            lower = None if kind in ("UP", "UI") else value
            upper = None if kind in ("LO", "LI") else value
        draft.bound(self._line, name, lower, upper)
        if kind in ("BV", "LI", "UI"):
            (draft.binaries if kind == "BV" else draft.integers).add(draft.variable(name))

    def _pairs(self, words: list[str]) -> Iterator[tuple[str, float]]:
        if len(words) > 2 and words[2].startswith("$") and words[2] not in self._kinds:
            words = words[:2]  # The rest is a comment, such as GLPK's on an empty column.
        if len(words) not in (2, 4):
            raise self._error("expected one or two pairs of a row and a number")
        for row, text in zip(words[::2], words[1::2], strict=True):
            if row not in self._kinds:
                raise self._error(f"{row} is not among the ROWS")
            yield row, self._number(text)

    def _check_set(self, name: str) -> None:
        """Some readers merge a section's sets, and others use only the first."""
        if self._sets.setdefault(self._section, name) != name:
            raise self._error(f"{name} is a second set of {self._section}")

    def _number(self, text: str) -> float:
        if not _NUMBER.fullmatch(text):
            raise self._error(f"expected a number, but found {text!r}")
        return float(text)

    def _error(self, reason: str) -> LineError:
        return LineError(self._line, reason)
