"""An area's convex hull relaxation, solved by generating whole schedules unit by unit."""

from tieline.solvers.columns.cache import fill_cache
from tieline.solvers.columns.relaxation import ColumnRelaxation

__all__ = ["ColumnRelaxation", "fill_cache"]
