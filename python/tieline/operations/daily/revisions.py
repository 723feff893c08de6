"""What an operator tells its own gateway while the service runs."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import TYPE_CHECKING

from tieline.client import Access, Gateway

if TYPE_CHECKING:
    from tieline.study.changes import Change, Comparison
    from tieline.study.documents import Source
    from tieline.study.forecast.sheet import Notation


@dataclass(frozen=True)
class Revision:
    """What a gateway has stored. A scenario has the `revision` that it was checked against."""

    area: str
    revision: int
    scenario: str | None
    events: list[str]  # a sentence for each outage or measurement that was recorded
    comparison: Comparison | None = field(repr=False, compare=False)  # None for a first file

    @property
    def changes(self) -> list[Change]:
        return self.comparison.changes if self.comparison else []

    def __str__(self) -> str:
        loaded = f"scenario {self.scenario} on revision" if self.scenario else "revision"
        changes = self.comparison.lines() if self.comparison else []
        return "\n".join([f"{self.area} now has {loaded} {self.revision}.", *self.events, *changes])

    def facts(self) -> dict[str, object]:
        """What `--json` prints."""
        return {
            "area": self.area,
            "revision": self.revision,
            "scenario": self.scenario,
            "changes": self.comparison and self.comparison.facts(),
            "events": self.events,
        }


class Reviser:
    """Makes one revision. Create it before anything slow, so that a rival's is noticed."""

    def __init__(
        self,
        access: Access,
        area: str | None,
        *,
        scenario: str = "",
        patch: bool = False,
        replace: bool = False,
    ) -> None:
        self._area = access.own_area(area)
        self._endpoint, self._coordinator = access.endpoint(self._area), access.coordinator
        self._scenario, self._patch, self._replace = scenario, patch, replace
        self._before = None
        if scenario or not patch:
            with Gateway(self._endpoint) as gateway:
                self._before = gateway.area()

    def load_table(self, table: Source, notation: Notation) -> Revision:
        """A forecast, or units' measurements, in CSV."""
        from tieline.client import outages, revising

        def load(gateway: Gateway) -> int:
            origin = partial(outages.horizon_start, gateway, self._coordinator)
            return revising.load_forecast(
                gateway, table, notation, origin, self._scenario, self._coordinator, self._before
            )

        return self._store(table.name, load, replace=self._replace)

    def load_file(self, file: Source) -> Revision:
        """The area's whole file, a patch on it, or a scenario's."""
        from tieline.client import revising
        from tieline.client.recorded_events import warn_of_idle_withdrawals

        def load(gateway: Gateway) -> int:
            if scenario := self._scenario:
                return revising.load_patch(gateway, scenario, file, self._coordinator, self._before)
            if self._patch:
                return revising.patch_file(gateway, file, self._coordinator)
            return revising.replace_file(gateway, file, self._coordinator, self._before)

        stored = self._store(file.name, load, replace=self._replace)
        if self._patch and not self._scenario:
            warn_of_idle_withdrawals(file, stored.events)
        return stored

    def go_back(self, revision: int) -> Revision:
        from tieline.client import revising

        def load(gateway: Gateway) -> int:
            return revising.go_back(gateway, revision, self._coordinator, self._before)

        # The tenfold change may be what is being undone.
        return self._store(f"revision {revision}", load, replace=True)

    def _store(self, name: str, load: Callable[[Gateway], int], *, replace: bool) -> Revision:
        from tieline.client.recorded_events import recorded_events
        from tieline.client.reviewing import ReviewingGateway

        with ReviewingGateway(self._endpoint, name, replace=replace) as gateway:
            revision = load(gateway)
            is_new = not self._scenario and revision != gateway.replaced
            events = recorded_events(gateway, revision) if is_new else []
        return Revision(self._area, revision, self._scenario or None, events, gateway.comparison)
