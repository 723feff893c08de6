"""The tables of a MATPOWER file: a MAT-file, or a MATLAB program that sets plain tables."""

import re
from pathlib import Path

import numpy as np
from scipy.io import loadmat
from scipy.io.matlab import MatReadError

from tieline.common.arrays import Floats
from tieline.study import InputError

_READ = "bus", "gen", "gencost", "branch", "dcline", "dclinecost"
# The fields by which MATPOWER and PowerModels extend the optimisation. A study has no such things.
_REFUSED = {
    field: what
    for what, fields in {
        "limits on interfaces": "if",
        "reserve zones": "reserves",
        "soft limits": "softlims",
        "constraints or costs of its own": "A N Cw H user_constraints userfcn",
        "storage or switches": "storage switch",
        "a DC grid": "busdc convdc branchdc",
        "a three-phase network": "bus3p",
    }.items()
    for field in fields.split()
}

_NAMES = "|".join(_READ)
_BLOCK_MARK = re.compile(r"[ \t]*([%#])([{}])[ \t]*")
# A line that is continued keeps its dots and its end, so that the lines keep their numbers.
# No comment begins inside a string. A quote that follows a value transposes it.
_COMMENT = re.compile(r"""[%#].*|(\.\.\.).*|((?<![\w\])}.'])(?:'[^'\n]*')+|"[^"\n]*")""")
_HEADER = re.compile(r"\bfunction\b\s*\[?\s*(\w+)\s*\]?\s*=")
_TABLE = re.compile(rf"mpc\.({_NAMES})\s*=\s*\[([^\]]*)\][ \t]*(?:[;,\n]|$)")
_NUMBER = r"\d+\.?\d*(?:[eE][-+]?\d+)?"
_BASE = re.compile(rf"\bmpc\.baseMVA\s*[-+*/]?=(?!=)(?:\s*\[?\s*({_NUMBER})\s*\]?[ \t]*[;,\n])?")
_EXTENSION = re.compile(rf"\bmpc\.({'|'.join(_REFUSED)})\b[^=;\n]*=(?!\s*\[\s*\])")
_INDICES = r"\((?:[^=]|[<>=~!]=)*\)"
# Whatever may change a table, or decide whether it is set.
_ASSIGNMENT = re.compile(
    rf"\bmpc(?:\.(?:{_NAMES})\s*(?:{_INDICES})?|\.{_INDICES})?\s*\.?[-+*/]?=(?!=)"
    r"|\bmpc\b[^\[\]=;\n]*\]\s*=(?!=)"
    r"|(?<=[\n;,])[ \t]*(?:if|for|parfor|while|switch|catch|function|return)\b"
    rf"(?=(?s:.*?)\bmpc\.(?:{_NAMES}|baseMVA)\s*=(?!=))"
)
# A block that depends on one variable, and has no other block in it.
_SWITCHED = re.compile(
    r"^if[ \t]+(\w+)[ \t]*$(?:(?!\b(?:if|else|elseif|for|while|switch|try|end)\b).)*^end\b",
    re.MULTILINE | re.DOTALL,
)


def read_tables(file: str, path: Path) -> dict[str, Floats]:
    """Returns those that a DC model needs and that have rows, by name. baseMVA has one number."""
    if path.suffix == ".mat":
        tables, fields = _of_mat_file(file, path)
    else:  # Only its comments can have more than ASCII.
        tables, fields = _of_program(file, path.read_text(encoding="utf-8", errors="replace"))
    for field in sorted(fields & _REFUSED.keys()):
        reason = f"gives the case {_REFUSED[field]}, which cannot be imported"
        raise InputError(file, f"mpc.{field}", reason)
    return {name: table for name, table in tables.items() if table.size}


def _of_mat_file(file: str, path: Path) -> tuple[dict[str, Floats], set[str]]:
    try:
        case = loadmat(path)["mpc"].flat[0]
    except (MatReadError, NotImplementedError, KeyError):
        reason = "is not a MATPOWER case of version 2, in a MAT-file of version 7 or below"
        raise InputError(file, "", reason) from None
    fields = {name for name in case.dtype.names if case[name].size}
    return {name: case[name].astype(float) for name in fields & {*_READ, "baseMVA"}}, fields


def _of_program(file: str, text: str) -> tuple[dict[str, Floats], set[str]]:
    text = _without_dead_blocks(_COMMENT.sub(_code_in, _without_block_comments(file, text)))
    if not (header := _HEADER.search(text)):
        raise InputError(file, "", "is not a MATPOWER case of version 2, saved as UTF-8 text")
    # The function may give its result any name.
    text = text[: header.end()] + re.sub(rf"(?<!\.)\b{header[1]}\b", "mpc", text[header.end() :])
    tables: dict[str, Floats] = {}
    for assignment in _ASSIGNMENT.finditer(text, header.end()):
        table = _TABLE.match(text, assignment.start())
        if not table or table[1] in tables:
            line = 1 + text.count("\n", 0, assignment.start())
            reason = "is code, which cannot be run here: write the case with MATPOWER's savecase"
            raise InputError(file, f"line {line}", reason)
        tables[table[1]] = _rows(file, f"mpc.{table[1]}", table[2])
    tables["baseMVA"] = np.array([base or np.nan for base in _BASE.findall(text)[-1:]], float)
    return tables, set(_EXTENSION.findall(text))


def _without_block_comments(file: str, text: str) -> str:
    """They nest. The lines keep their numbers."""
    lines: list[str] = []
    opened: list[int] = []
    is_octave = False  # MATLAB knows no #, so only a comment that begins with % can be in doubt.
    for number, line in enumerate(text.split("\n"), 1):
        mark = _BLOCK_MARK.fullmatch(line)
        lines.append("" if opened else line)
        if mark and not opened:
            is_octave = mark[1] == "#"
        elif mark and mark[1] == "#" and not is_octave:
            reason = "is a comment's mark in Octave, but not in MATLAB: write % for #, or delete it"
            raise InputError(file, f"line {number}", reason)
        if mark and mark[2] == "{":
            opened.append(number)
        elif mark and opened:
            opened.pop()
    if opened:
        raise InputError(file, f"line {opened[0]}", "opens a comment that never ends")
    return "\n".join(lines)


def _code_in(comment: re.Match[str]) -> str:
    """No statement begins after a string's punctuation."""
    return comment[1] or re.sub("[;,]", " ", comment[2] or "")


def _blank(match: re.Match[str]) -> str:
    return "\n" * match[0].count("\n")


def _without_dead_blocks(text: str) -> str:
    """Some of MATPOWER's own cases end with a variant that a variable of 0 switches off."""

    def unless_dead(block: re.Match[str]) -> str:
        uses = re.findall(rf"^.*\b{block[1]}\b.*$", text[: block.start()], re.MULTILINE)
        is_dead = len(uses) == 1 and re.fullmatch(r"\w+\s*=\s*(0|false)\s*;?\s*", uses[0])
        return _blank(block) if is_dead else block[0]

    return _SWITCHED.sub(unless_dead, text)


def _rows(file: str, field: str, text: str) -> Floats:
    lines = re.split("[;\n]", text.replace("...\n", " ").replace(",", " "))
    rows: list[list[float]] = []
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
    return np.array(rows)
