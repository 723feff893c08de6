"""Looking at what a new file changes, before it is stored."""

import json
import logging
from typing import Any

from tieline.client.endpoint import Endpoint
from tieline.client.gateway import Gateway
from tieline.client.unit_outages import STATED
from tieline.study import measurements
from tieline.study.changes import Comparison
from tieline.study.documents import merge_patch
from tieline.study.remarks import remarks_on
from tieline.study.times import MS
from tieline.study.usual_values import Document

log = logging.getLogger(__name__)


def review(
    name: str, old: Document, new: Document, period_ms: int, periods: int, *, option: str
) -> Comparison | None:
    """Of a valid file. A tenfold demand is bad input that names the `option`, unless that is ""."""
    comparison = Comparison(old, new, period_ms * MS, periods) if old and period_ms else None
    if comparison and option:
        comparison.check_demand(name, option)
    return comparison


def _without_kept(old: Document, new: Document) -> Document:
    """The gateway keeps a measurement with a date that the next file leaves out."""
    if not (measurements.takes_measurements(old) and old.get("solver") == new.get("solver")):
        return old
    restated = measurements.statements(new, solver := old.get("solver"))
    kept = {
        place: said
        for place, said in measurements.statements(old, solver).items()
        if place not in restated
        and isinstance(said, dict)
        and (old.get("start") or isinstance(said.get("at"), str))
    }
    return measurements.restated(old, kept, {})


def warn_of(name: str, new: Document, old: Document | None = None) -> None:
    known = remarks_on(name, old) if old else []
    for remark in (remark for remark in remarks_on(name, new) if remark not in known):
        log.warning("%s", remark)


class ReviewingGateway(Gateway):
    """However `revise` has made a file or a scenario's patch, it passes through here."""

    def __init__(self, endpoint: Endpoint, name: str, *, replace: bool) -> None:
        super().__init__(endpoint)
        self._name, self._option = name, "" if replace else "--replace"
        self.comparison: Comparison | None = None
        self.replaced = 0  # the revision that was in force. To load the same again makes no other.

    def load_area(self, content: bytes, scenario: str = "", *args: Any, **options: Any) -> int:
        self.replaced = (held := self.area()).revision
        old, new = json.loads(held.json or b"{}"), json.loads(content)
        old, new = (old, merge_patch(old, new)) if scenario else (_without_kept(old, new), new)
        if not (scenario or STATED in new or options.get("outage_changes")):  # Those stay.
            old = {field: value for field, value in old.items() if field != STATED}
        for grid in [file for file in self.acceptance().files if not file.scenario][-1:]:
            periods = grid.period_ms, grid.periods
            self.comparison = review(self._name, old, new, *periods, option=self._option)
        revision = super().load_area(content, scenario, *args, **options)
        warn_of(self._name, new, old)
        return revision
