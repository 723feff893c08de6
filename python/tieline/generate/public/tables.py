"""The tables of a MATPOWER file. It is a MATLAB program, of which only plain tables can be read."""

import re

from tieline.study import InputError

Table = list[list[float]]

_NAMES = "bus|gen|gencost|branch|dcline"
_BLOCK_COMMENT = re.compile(r"^[ \t]*%\{[ \t]*$.*?^[ \t]*%\}[ \t]*$", re.MULTILINE | re.DOTALL)
# A line that is continued keeps its dots and its end, so that the lines keep their numbers.
_COMMENT = re.compile(r"[%#].*|(\.\.\.).*")
_HEADER = re.compile(r"\bfunction\s*\[?\s*mpc\s*\]?\s*=")
_TABLE = re.compile(rf"mpc\.({_NAMES})\s*=\s*\[([^\]]*)\][ \t]*(?:[;,\n]|$)")
_INDICES = r"\((?:[^=]|[<>=~!]=)*\)"
# Whatever may change a table, or decide whether it is set.
_ASSIGNMENT = re.compile(
    rf"\bmpc(?:\.(?:{_NAMES})\s*(?:{_INDICES})?|\.{_INDICES})?\s*\.?[-+*/]?=(?!=)"
    r"|\bmpc\b[^\[\]=;\n]*\]\s*=(?!=)"
    r"|(?<=\n)[ \t]*(?:if|for|while|switch|return)\b"
    rf"(?=(?s:.*?)\bmpc\.(?:{_NAMES})\s*=)"
)


def read_tables(file: str, text: str) -> dict[str, Table]:
    """Returns those that a DC model needs and that have rows, by name."""
    text = _BLOCK_COMMENT.sub(lambda block: "\n" * block[0].count("\n"), text)
    text = _COMMENT.sub(lambda comment: comment[1] or "", text)
    if not (header := _HEADER.search(text)):
        raise InputError(file, "", "is not a MATPOWER case of version 2")
    tables: dict[str, Table] = {}
    for assignment in _ASSIGNMENT.finditer(text, header.end()):
        table = _TABLE.match(text, assignment.start())
        if not table or table[1] in tables:
            line = 1 + text.count("\n", 0, assignment.start())
            reason = "is code, which cannot be run here: write the case with MATPOWER's savecase"
            raise InputError(file, f"line {line}", reason)
        tables[table[1]] = _rows(file, f"mpc.{table[1]}", table[2])
    return {name: rows for name, rows in tables.items() if rows}


def _rows(file: str, field: str, text: str) -> Table:
    lines = re.split("[;\n]", text.replace("...\n", " ").replace(",", " "))
    rows: Table = []
    for number, words in enumerate(filter(None, map(str.split, lines)), 1):
        row = []
        for word in words:
            try:
                row.append(float(word))
            except ValueError:
                reason = f"row {number} has {word!r}, which is not a number"
                raise InputError(file, field, reason) from None
        if rows and len(row) != len(rows[0]):
            reason = f"row {number} has {len(row)} numbers, but row 1 has {len(rows[0])}"
            raise InputError(file, field, reason)
        rows.append(row)
    return rows
