"""Changing and listing outages, wherever they are kept: at a gateway or at the coordinator."""

from dataclasses import dataclass

from tieline.client import Access, BadRequestError, Coordinator, Gateway
from tieline.client.outage_change import Change
from tieline.client.outages import TieOutages, UnitOutages, change_tie, change_unit
from tieline.client.results import ask_gateways, in_reach
from tieline.client.unit_outages import Outage, without_marks
from tieline.common.known_fields import suggestion


@dataclass(frozen=True)
class Listed:
    """Without the past ones."""

    areas: dict[str, UnitOutages]
    ties: dict[str, list[Outage]] | None = None  # if the coordinator was asked


def listed(access: Access, area: str | None) -> Listed:
    """One area's units. Without an area, the ties and every area that the keys reach."""
    areas = [access.own_area(area)] if area else in_reach(access)
    held = ask_gateways(access, areas, lambda gateway, _: UnitOutages.read(gateway))
    if area or not access.coordinator:
        return Listed(held)
    with Coordinator(access.endpoint()) as coordinator:
        return Listed(held, _current_of_ties(coordinator))


def change(access: Access, area: str | None, name: str, wanted: Change) -> Listed:
    """Returns the outages of the unit's area, or else those of the ties."""
    if owner := _area_of(access, area, name):
        with Gateway(access.endpoint(owner)) as gateway:
            change_unit(gateway, name, wanted, access.coordinator)
            return Listed({owner: UnitOutages.read(gateway)})
    with Coordinator(access.endpoint()) as coordinator:
        change_tie(coordinator, name, wanted)
        return Listed({}, _current_of_ties(coordinator))


def _area_of(access: Access, area: str | None, name: str) -> str | None:
    """The area whose unit has this name, or None for a tie. If there are both, --area decides."""
    known: list[str] = []
    if area or access.is_one_area():
        # A unit's outage must not depend on the coordinator.
        with Gateway(access.endpoint(area := access.own_area(area))) as gateway:
            known = UnitOutages.read(gateway).names
        if name in known:
            return area
    if access.coordinator:
        with Coordinator(access.endpoint()) as coordinator:
            ties = TieOutages.read(coordinator).names
        if name in ties and access.is_one_area():
            raise BadRequestError(f"{name}: is a tie, whose outages a dispatcher records")
        if name in ties:
            return None
        known += ties
    if not area and len(access.areas) == 1:
        return access.areas[0]
    if not area:
        hint = suggestion(name, known) or "; for a unit, give --area"
        raise BadRequestError(f"{name}: is not a tie{hint}")
    hint = suggestion(name, known) or "; an area with its own solver revises its file instead"
    raise BadRequestError(
        f"{name}: is neither a generator, store or line of {area} nor a tie{hint}"
    )


def _current_of_ties(coordinator: Coordinator) -> dict[str, list[Outage]]:
    held = TieOutages.read(coordinator)
    return without_marks(held.periods.without_past(held.outages))
