"""What an operator should know of a valid file, since it may not mean what they take it to."""

from collections.abc import Iterator

import numpy as np

from tieline.study.usual_values import Document

Point = tuple[float, float]  # MW and cost

_NAMED = 8
_ROUNDING = 1e-3  # of a point's cost
_OUR_SOLVERS = None, "pypsa", "model-file"


def remarks_on(name: str, file: Document) -> list[str]:
    remarks = []
    has_own_engine = file.get("solver") not in _OUR_SOLVERS
    if has_own_engine and "always_finishes" not in file:
        remarks.append(
            f"{name}: its engine must report `timed_out` with any plan whose gap is unknown or "
            'over 2%. If it does, add "always_finishes": false. If it cannot, and no limit ever '
            'ends its search, add "always_finishes": true. `tieline conform` tests this.'
        )
    if "solver" not in file and np.min(file.get("reserves") or 0) < 0:
        remarks.append(f"{name}: reserves: a negative number counts as 0.")
    if "solver" not in file and (units := [*_cheapened(file)]):
        more = f" and {len(units) - _NAMED} more" * (len(units) > _NAMED)
        remarks.append(
            f"{name}: as in pglib-uc, a cost curve that is not convex is replaced by its lower "
            f"hull, which makes these units cheaper: {', '.join(units[:_NAMED])}{more}."
        )
    return remarks


def _cheapened(file: Document) -> Iterator[str]:
    """Each such unit with its worst point, the worst unit first."""
    found = []
    for name, unit in file.get("thermal_generators", {}).items():
        points = sorted((point["mw"], point["cost"]) for point in unit["piecewise_production"])
        if len(hull := _lower_hull(points)) < len(points):
            (mw, cost), corners = np.array(points).T, np.array(hull)
            least = np.interp(mw, corners[:, 0], corners[:, 1])
            k = (cost - least - _ROUNDING * np.abs(cost)).argmax()
            if (saving := cost[k] - least[k]) > _ROUNDING * abs(cost[k]):
                point = f"{least[k]:,.0f} for {cost[k]:,.0f} at {mw[k]:,.6g} MW"
                found.append((saving, f"{name} ({point})"))
    return (text for _, text in sorted(found, reverse=True))


def _lower_hull(points: list[Point]) -> list[Point]:
    hull: list[Point] = []
    for mw, cost in points:
        while len(hull) > 1:
            (left, low), (middle, between) = hull[-2:]
            if (between - low) * (mw - middle) <= (cost - between) * (middle - left):
                break
            hull.pop()
        hull += [(mw, cost)] * (not hull or mw > hull[-1][0])
    return hull
