"""An area's convex hull relaxation, solved by generating whole schedules unit by unit."""

from tieline.solvers.columns.relaxation import ColumnRelaxation
from tieline.solvers.columns.unit_dp import fill_cache

__all__ = ["ColumnRelaxation", "fill_cache"]
