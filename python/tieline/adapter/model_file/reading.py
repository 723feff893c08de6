"""From an MPS or LP file to a matrix, and from its variables' names to their periods."""

import codecs
import re
import zlib
from collections import defaultdict
from dataclasses import dataclass
from functools import lru_cache

from tieline.adapter.matrix import Matrix
from tieline.adapter.model_file.draft import Draft, LineError
from tieline.adapter.model_file.lp import read_lp
from tieline.adapter.model_file.mps import read_mps
from tieline.common.name_pattern import PERIOD
from tieline.study.errors import FieldError
from tieline.study.model_file import unpack


@dataclass(frozen=True, eq=False)
class NamedMatrix:
    matrix: Matrix
    variables: list[str]
    rows: list[str]
    # The variables of each series by the number in their names, such as 3 in `gas_mw(3)`.
    numbered: dict[str, dict[int, int]]
    constant: float  # of the costs


@lru_cache(maxsize=4)  # every check of a plan reads the area's file again
def read_model(name: str, packed: str, period_pattern: str) -> NamedMatrix:
    draft, matrix = _read(name, packed)
    # linopy ends each name with a serial number, which would differ from one period to the next.
    names = [re.sub(r"(?<=\))#\d+$", "", variable) for variable in draft.variables]
    if len(set(names)) < len(names):
        raise FieldError(f"{name} must give each variable a name of its own", "model_file")
    constant = -draft.constant if draft.maximise else draft.constant
    return NamedMatrix(matrix, names, draft.rows, _numbered(names, period_pattern), constant)


def _read(name: str, packed: str) -> tuple[Draft, Matrix]:
    try:
        content = unpack(packed).removeprefix(codecs.BOM_UTF8)
    except (ValueError, zlib.error):
        raise FieldError("is damaged: load the area's file again", "packed_model") from None
    if b"\0" in content:  # Latin-1 would take any bytes.
        reason = f"{name} is not UTF-8 or Latin-1 text: save it with one of those encodings"
        raise FieldError(reason, "model_file")
    lines = list(map(_decoded, content.rstrip().splitlines())) or [""]
    try:
        draft = (read_lp if name.lower().endswith(".lp") else read_mps)(lines)
        if not draft.variables:
            raise FieldError(f"{name} has no variables", "model_file")
        return draft, draft.matrix()
    except LineError as error:
        raise FieldError(f"{name}, {error}", "model_file") from None


def _decoded(line: bytes) -> str:
    """CPLEX writes Latin-1. To replace what is not UTF-8 would make two names one."""
    try:
        return line.decode()
    except UnicodeDecodeError:
        return line.decode("latin-1")


def _numbered(names: list[str], period_pattern: str) -> dict[str, dict[int, int]]:
    try:
        found = list(map(re.compile(period_pattern).search, names))
        numbers = [match and int(match[1]) for match in found]
    except (re.error, IndexError, TypeError, ValueError):
        reason = "must be a regular expression whose first group is a number"
        raise FieldError(reason, "period_pattern") from None
    series: dict[str, dict[int, int]] = defaultdict(dict)
    for variable, (name, match, number) in enumerate(zip(names, found, numbers, strict=True)):
        if match and number is not None:
            members = series[name[: match.start(1)] + PERIOD + name[match.end(1) :]]
            if (other := members.setdefault(number, variable)) != variable:
                raise FieldError(f"finds one period in {names[other]} and {name}", "period_pattern")
    return dict(series)
