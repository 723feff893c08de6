"""From an MPS or LP file to a matrix, and from its variables' names to their periods."""

import re
import zlib
from collections import defaultdict
from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path
from tempfile import TemporaryDirectory

import highspy
import numpy as np
from scipy import sparse

from tieline.adapter.matrix import Matrix
from tieline.study.errors import FieldError
from tieline.study.model_file import unpack

PERIOD = "{t}"  # takes the place of the period's number in the name of a series
_KNOWN_KINDS = {highspy.HighsVarType.kContinuous, highspy.HighsVarType.kInteger}


@dataclass(frozen=True)
class NamedMatrix:
    matrix: Matrix
    variables: list[str]
    rows: list[str]
    # The variables of each series by the number in their names, such as 3 in `gas_mw(3)`.
    numbered: dict[str, dict[int, int]]


@lru_cache(maxsize=4)  # every check of a plan reads the area's file again
def read_model(name: str, packed: str, period_pattern: str) -> NamedMatrix:
    model = _read(name, packed)
    lp, kinds = model.lp_, model.lp_.integrality_
    if model.hessian_.dim_ or not set(kinds) <= _KNOWN_KINDS:
        raise FieldError(f"{name} has quadratic terms or semi-continuous variables", "model_file")
    # linopy ends each name with a serial number, which would differ from one period to the next.
    names = [re.sub(r"(?<=\))#\d+$", "", variable) for variable in lp.col_names_]
    if len(set(names)) < lp.num_col_:
        raise FieldError(f"{name} must give each variable a name of its own", "model_file")
    entries = lp.a_matrix_.value_, lp.a_matrix_.index_, lp.a_matrix_.start_
    matrix = Matrix(
        costs=np.array(lp.col_cost_) * (-1 if lp.sense_ == highspy.ObjSense.kMaximize else 1),
        lower=np.array(lp.col_lower_),
        upper=np.array(lp.col_upper_),
        rows=sparse.csc_array(entries, shape=(lp.num_row_, lp.num_col_)).tocsr(),
        row_lower=np.array(lp.row_lower_),
        row_upper=np.array(lp.row_upper_),
        integers=np.flatnonzero([kind == highspy.HighsVarType.kInteger for kind in kinds]),
    )
    rows = lp.row_names_ or [str(row) for row in range(lp.num_row_)]
    return NamedMatrix(matrix, names, rows, _numbered(names, period_pattern))


def _read(name: str, packed: str) -> highspy.HighsModel:
    highs, errors = highspy.Highs(), []  # type: ignore[no-untyped-call]
    highs.setOptionValue("log_to_console", False)
    highs.cbLogging += lambda event: errors.append(event.message)
    with TemporaryDirectory(prefix="tieline-model-") as folder:
        path = Path(folder, "model.lp" if name.endswith(".lp") else "model.mps")
        try:
            path.write_bytes(unpack(packed))
        except (ValueError, zlib.error):
            raise FieldError("is damaged: load the area's file again", "packed_model") from None
        status = highs.readModel(str(path))
    if status == highspy.HighsStatus.kError or not highs.getNumCol():
        said = [text.removeprefix("ERROR:").strip() for text in errors if text.startswith("ERROR")]
        reason = said[0].replace(str(path), name) if said else "it has no variables"
        raise FieldError(f"HiGHS cannot read {name}: {reason}", "model_file")
    return highs.getModel()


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
            series[name[: match.start(1)] + PERIOD + name[match.end(1) :]][number] = variable
    return dict(series)
