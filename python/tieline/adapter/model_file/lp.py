"""The linear part of CPLEX's LP format."""

import re
from collections.abc import Callable, Iterator
from math import inf
from typing import NamedTuple

from tieline.adapter.model_file.draft import INFINITIES, NOT_LINEAR, NUMBER, Draft, LineError

_HEADINGS = {
    "minimise": r"minimi[sz]e|minimum|min",
    "maximise": r"maximi[sz]e|maximum|max",
    "other": r"general\s+constraints|pwlobj|semi-continuous|semis?|sos",
    # Lazy constraints and cuts hold like any others. A solver only puts off looking at them.
    "constraints": r"subject\s+to|such\s+that|s\.t\.|st\.?"
    r"|lazy\s+constraints(?:\s+[123]$)?|user\s+cuts",
    "bounds": r"bounds?",
    "integers": r"generals?|gen|integers?|ints?$",
    "binaries": r"binary|binaries|bin",
    "end": r"end",
}
_KEYWORD = "|".join(f"(?P<{kind}>{words})" for kind, words in _HEADINGS.items())
_HEADING = re.compile(rf"\s*(?:{_KEYWORD})(?:\s*$|\s+(?=[^\s:<>=]))", re.IGNORECASE)
_RESERVED = re.compile(f"{_KEYWORD}|free|nan|inf|infinity", re.IGNORECASE)
_IN_NAME = r"[^\s+\-*/^<>=:;]"
_NAME = rf"{_IN_NAME}+(?:[/;]{_IN_NAME}+)*"
_DIVISION = re.compile(r"/[\d.]+(?:[eE]\d*)?$")
_CLOSED_COMMENT = re.compile(r"\*.*\*\\\s*[^\s\\]")
_TOKEN = re.compile(
    rf"(?P<label>{_NAME})\s*:|(?P<number>(?>{NUMBER}))(?![_.,])|(?P<sign>[-+])"
    rf"|(?P<sense><=|=<|>=|=>|==|[<>=])|(?P<name>(?![\d.,\[\]]){_NAME})|(?P<other>\S)",
    re.ASCII,
)


class _Token(NamedTuple):
    kind: str
    text: str
    line: int


def read_lp(lines: list[str]) -> Draft:
    return _Reader(lines).read()


def _tokens(lines: list[str]) -> Iterator[_Token]:
    for number, line in enumerate(lines, 1):
        (text, _, comment), start = line.partition("\\"), 0
        if _CLOSED_COMMENT.match(comment):
            raise LineError(
                number, "a comment takes the rest of its line, so nothing may follow it"
            )
        if heading := _HEADING.match(text.rstrip()):
            start = heading.end()
            yield _Token("heading", str(heading.lastgroup), number)
        for match in _TOKEN.finditer(text, start):
            kind = str(match.lastgroup)
            is_infinity = kind == "name" and match[0].lower() in INFINITIES
            yield _Token("number" if is_infinity else kind, match[kind], number)
    while True:
        yield _Token("nothing", "", len(lines))


class _Reader:
    def __init__(self, lines: list[str]) -> None:
        self._draft, self._tokens = Draft(), _tokens(lines)
        self._last = self._next = next(self._tokens)

    def read(self) -> Draft:
        if self._next[:2] not in (("heading", "minimise"), ("heading", "maximise")):
            raise self._unexpected("Minimize or Maximize")
        self._draft.maximise = self._take().text == "maximise"
        self._skip("label")
        self._draft.add_constant(self._next.line, self._sum(None)[0])
        statements: dict[str, Callable[[], None]] = {
            "constraints": self._constraint,
            "bounds": self._bound,
            "integers": lambda: self._draft.integers.add(self._listed()),
            "binaries": lambda: self._draft.binaries.add(self._listed()),
        }
        while (heading := self._expect("heading", "a sign, a section or End")).text != "end":
            if heading.text in ("minimise", "maximise"):
                raise LineError(heading.line, "there is a second objective")
            while self._next.kind not in ("heading", "nothing"):
                if heading.text not in statements:
                    raise LineError(heading.line, f"this section is not supported: {NOT_LINEAR}")
                statements[heading.text]()
        self._expect("nothing", "nothing after End")
        return self._draft

    def _constraint(self) -> None:
        label = self._skip("label")
        row = self._draft.row(label.text if label else str(len(self._draft.rows)))
        constant, terms = self._sum(row)
        sense, limits = self._sense(), (-inf, inf)
        if not terms:  # The limit comes first, as in `1 <= x + y` or `1 <= x + y <= 2`.
            limits = _limits(-sense, constant)
            constant, terms = self._sum(row, follows_limit=True)
            if self._next.kind == "sense":
                self._same_sense(sense)
                limits = _both(limits, _limits(sense, self._number()))
        else:
            limits = _limits(sense, self._number())
        if self._next.line == self._last.line and self._next.kind not in ("label", "nothing"):
            raise self._unexpected("the end of the constraint, whose right side is one number")
        self._draft.limit(self._last.line, row, limits[0] - constant, limits[1] - constant)

    def _sum(self, row: int | None, *, follows_limit: bool = False) -> tuple[float, int]:
        """Add the terms to a row or the objective. Return the constant, and how many there are."""
        constant, terms, is_first = 0.0, 0, True
        while self._next.kind == "sign" or (is_first and self._next.kind in ("number", "name")):
            # `0 >= -5` is a whole constraint, and the next line could be its rest or another.
            if follows_limit and not (is_first or terms) and self._next.line > self._last.line:
                raise LineError(self._next.line, "this needs a name, or a place in the line above")
            factor, number, is_first = self._signs(), self._skip("number"), False
            factor *= float(number.text) if number else 1
            if number and self._next.kind != "name":
                constant += factor
            else:
                self._draft.add(self._next.line, row, self._variable(), factor)
                terms += 1
        return constant, terms

    def _bound(self) -> None:
        line, sense, stated = self._next.line, None, []
        if self._next.kind != "name":
            value, sense = self._number(), self._sense()
            stated.append((-sense, value))
        name = self._next.text
        self._variable()
        if sense is None and self._next.text.lower() == "free":
            self._take()
            stated = [(-1, inf), (1, -inf)]
        elif sense is None or self._next.kind == "sense":
            stated.append((self._same_sense(sense), self._number()))
        for side, value in stated:
            self._draft.bound(
                line, name, value if side >= 0 else None, value if side <= 0 else None
            )
        if self._next.line == self._last.line and self._next.kind not in ("name", "nothing"):
            raise self._unexpected("the end of the bound")

    def _listed(self) -> int:
        """A misspelt heading would pass for a variable, and add its section to this one."""
        name = self._next.text
        if name.isalpha() and name not in self._draft.variables:
            raise LineError(
                self._next.line, f"{name!r} is no section, and no variable of the model"
            )
        return self._variable()

    def _variable(self) -> int:
        token = self._expect("name", "a variable")
        if (name := token.text) not in self._draft.variables:
            if _RESERVED.fullmatch(name):
                raise LineError(token.line, f"{name!r} is a keyword, and cannot name a variable")
            if name.count("(") != name.count(")") or name.count("[") != name.count("]"):
                raise LineError(token.line, f"{name!r} is not a whole name")
            if _DIVISION.search(name):
                raise LineError(token.line, f"{name!r} divides, which the format cannot do")
            # A typeset minus or a non-breaking space would quietly make a new variable.
            if not all(letter.isalnum() or "!" <= letter <= "~" for letter in name):
                raise LineError(token.line, f"{name!a} has a character that no name may have")
        return self._draft.variable(name)

    def _sense(self) -> int:
        """-1 for at most, 0 for equal, and 1 for at least."""
        text = self._expect("sense", "a sign, <=, >= or =").text
        return (">" in text) - ("<" in text)

    def _same_sense(self, first: int | None) -> int:
        sense = self._sense()
        if first is not None and (sense != first or not sense):
            raise LineError(self._last.line, "a range needs <= twice, or >= twice")
        return sense

    def _signs(self) -> float:
        factor = 1.0
        while sign := self._skip("sign"):
            factor *= -1 if sign.text == "-" else 1
        return factor

    def _number(self) -> float:
        return self._signs() * float(self._expect("number", "a number").text)

    def _take(self) -> _Token:
        self._last, self._next = self._next, next(self._tokens)
        return self._last

    def _skip(self, kind: str) -> _Token | None:
        return self._take() if self._next.kind == kind else None

    def _expect(self, kind: str, wanted: str) -> _Token:
        if self._next.kind != kind:
            raise self._unexpected(wanted)
        return self._take()

    def _unexpected(self, wanted: str) -> LineError:
        kind, text, line = self._next
        if text in ("[", "^"):
            return LineError(line, NOT_LINEAR)
        found = {"nothing": "the end of the file", "heading": "a section"}.get(kind, repr(text))
        return LineError(line, f"expected {wanted}, but found {found}")


def _limits(sense: int, value: float) -> tuple[float, float]:
    return value if sense >= 0 else -inf, value if sense <= 0 else inf


def _both(one: tuple[float, float], other: tuple[float, float]) -> tuple[float, float]:
    return max(one[0], other[0]), min(one[1], other[1])
