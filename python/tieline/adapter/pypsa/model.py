"""The optimisation model that PyPSA makes of an area, as a matrix."""

from collections.abc import Iterator
from typing import Any

import numpy as np
from scipy import sparse

from tieline.adapter import Area
from tieline.adapter.matrix import ABSENT, Matrix, MatrixArea
from tieline.adapter.pypsa.allowances import Allowances
from tieline.adapter.pypsa.file import COMPONENTS, PLANNED_SERIES, NetworkFile
from tieline.adapter.pypsa.history import History
from tieline.adapter.pypsa.network import build_network

_UNLIMITED_MW = 1e7  # the charges hold the ties' limits
_LEVEL_LIMITS = [
    f"{level}-{side}"
    for level in ("StorageUnit-fix-state_of_charge", "Store-fix-e")
    for side in ("lower", "upper")
]


def matrix_area(
    area: Area, file: NetworkFile, history: History, allowances: Allowances, typical_price: float
) -> MatrixArea:
    """Have PyPSA build its model, with a generator that consumes each tie's export."""
    network = build_network(file, area, history, allowances)
    exporters, buses = list(map(_exporter, area.ties)), [file.tie_bus[tie] for tie in area.ties]
    network.add("Generator", exporters, bus=buses, p_nom=_UNLIMITED_MW, p_min_pu=-1, sign=-1)
    # PyPSA refuses a network in which nothing has a cost.
    network.add("Generator", _exporter(""), bus=next(iter(file.buses)), p_nom=0, marginal_cost=1)
    model = network.optimize.create_model(include_objective_constant=False)

    matrices, series = model.matrices, {}
    by_label = np.full(matrices.vlabels.max() + 2, ABSENT)
    by_label[matrices.vlabels] = np.arange(len(matrices.c))
    for kind, attributes in PLANNED_SERIES.items():
        for attribute in attributes:
            if (variable := f"{COMPONENTS[kind]}-{attribute}") in model.variables:
                for name, labels in model.variables[variable].labels.to_pandas().items():
                    series[f"{kind}/{name}/{attribute}"] = by_label[labels.to_numpy()]
    del series[f"generators/{_exporter('')}/p"]
    exports = {tie: series.pop(f"generators/{_exporter(tie)}/p") for tie in area.ties}
    statuses = [row for name, row in series.items() if name.endswith("/status")]
    lower, upper = matrices.lb.copy(), matrices.ub.copy()
    for name, outage in allowances.courses.items():
        status = series[f"generators/{name}/status"]
        lower[status[outage.must_be_on]], upper[status[outage.must_be_off]] = 1, 0
    for level, limits in allowances.limits.items():
        lower[series[level]], upper[series[level]] = limits
    replaced = [*_ramps_at_trips(model, allowances), *_labels(model, _LEVEL_LIMITS)]
    lifted = np.isin(matrices.clabels, replaced)
    by_row = dict(_first_rises(model, history))
    leeway_mw = [by_row.get(label, 0) for label in matrices.clabels.tolist()]
    matrix = Matrix(
        costs=matrices.c,
        lower=lower,
        upper=upper,
        rows=sparse.csr_array(matrices.A),
        row_lower=np.where(lifted | (matrices.sense == "<"), -np.inf, matrices.b),
        row_upper=np.where(lifted | (matrices.sense == ">"), np.inf, matrices.b + leeway_mw),
        integers=np.array(statuses, dtype=np.int64).ravel(),
    )
    for level, (low, high, price) in allowances.aims.items():
        has_aim = ~np.isnan([low, high]).all(axis=0)
        levels = sparse.eye_array(len(matrices.c), format="csr")[series[level][has_aim]]
        low, high = np.fmax(low, -np.inf)[has_aim], np.fmin(high, np.inf)[has_aim]
        matrix = matrix.with_aims(levels, low, high, price)
    return MatrixArea(matrix, exports, series, typical_price, file.mip_gap, bool(area.past))


def _labels(model: Any, constraints: list[str]) -> Iterator[int]:
    for name in constraints:
        if name in model.constraints:
            yield from model.constraints[name].labels.values.flat


def _ramps_at_trips(model: Any, allowances: Allowances) -> Iterator[int]:
    """The labels of the rows that a trip overrules."""
    for rows in ("Generator-p-ramp_limit_up", "Generator-p-ramp_limit_down"):
        for name, outage in allowances.courses.items():
            if outage.trips_at is not None and rows in model.constraints:
                yield int(model.constraints[rows].labels.sel(snapshot=outage.trips_at, name=name))


def _first_rises(model: Any, history: History) -> Iterator[tuple[int, float]]:
    """The label of each row that a gap eases, and by how much."""
    for series, mw in history.leeway_mw.items():
        kind, _, name = series.removesuffix("/p").partition("/")
        if mw and (rows := f"{COMPONENTS[kind]}-p-ramp_limit_up") in model.constraints:
            yield int(model.constraints[rows].labels.sel(snapshot=0, name=name)), mw


def _exporter(tie: str) -> str:
    return f"Tieline exports {tie}".strip()
