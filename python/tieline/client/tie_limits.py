"""Changing the ties' limits at the coordinator while the service runs."""

import json
import logging
from dataclasses import dataclass
from datetime import datetime

from tieline.client.coordinator import Coordinator
from tieline.client.errors import BadRequestError
from tieline.client.results import start_of
from tieline.study.documents import Source
from tieline.study.forecast.sheet import Notation
from tieline.study.forecast.tie_limits import with_limits
from tieline.study.grid_document import grid_document
from tieline.study.grid_file import parse_grid
from tieline.v1.coordinator_pb2 import Grid

log = logging.getLogger(__name__)

_WIDER = (
    "wider than any limit before: %s. A run over those periods is declined unless both operators "
    "have accepted that much, as `tieline accepted` shows them"
)


@dataclass(frozen=True)
class LoadedLimits:
    revision: int  # of the grid
    series: list[str]  # that the table names


def load_limits(coordinator: Coordinator, table: Source, notation: Notation) -> LoadedLimits:
    """Sets the numbers that a CSV file has. It fails if the grid is loaded meanwhile."""
    held = coordinator.grid()
    if not held.grid.areas:
        raise BadRequestError("grid.json: has not been loaded")

    def horizon_start() -> datetime | None:
        return start_of(coordinator.tie_outages())

    document, named = with_limits(grid_document(held.grid), table, notation, horizon_start)
    grid = parse_grid(Source(table.name, json.dumps(document).encode())).message()
    coordinator.load_grid(grid, mark=held.mark)
    before, after = _widest_mw(held.grid), _widest_mw(grid)
    if wider := sorted({tie for (tie, way), mw in after.items() if mw > before[tie, way]}):
        log.warning(_WIDER, ", ".join(wider))
    series = [".".join(path[1:]) for path in named]
    return LoadedLimits(coordinator.tie_outages().grid_revision, series)


def _widest_mw(grid: Grid) -> dict[tuple[str, str], float]:
    ways = "limit_mw", "reverse_limit_mw"
    widest = {(tie.name, way): max(getattr(tie, way)) for tie in grid.ties for way in ways}
    for series in grid.listed_series:
        if (key := (series.tie, series.field)) in widest and series.HasField("usual"):
            widest[key] = max(widest[key], series.usual)
    return widest
