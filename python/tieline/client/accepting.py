"""Accepting ties: an area's gateway answers only for those in the public files that it was given.

See docs/daily-use.md.
"""

from collections.abc import Mapping

from tieline.client.access import Access
from tieline.client.errors import BadRequestError
from tieline.client.gateway import Gateway
from tieline.client.results import ask_gateways
from tieline.v1.coordinator_pb2 import Grid


def check_periods(access: Access, grid: Grid) -> None:
    """The periods can never change once there is a version, so other ones would stop every run."""

    def check(gateway: Gateway, _: str) -> None:
        shape = grid.periods, round(grid.period_minutes * 60_000)
        if any((f.periods, f.period_ms) == shape for f in gateway.acceptance().files):
            return  # A gateway that is cut off may not know the latest version.
        latest = gateway.schedule()
        fixed = len(latest.flows[0].mw) if latest.flows else grid.periods, latest.period_minutes
        if latest.period_minutes and fixed != (grid.periods, grid.period_minutes):
            raise BadRequestError(
                f"grid.json: periods and period_minutes: must stay {fixed[0]} and {fixed[1]:g}"
            )

    ask_gateways(access, access.areas, check)


def accept(access: Access, grids: Mapping[str, Grid], *, keep_earlier: bool = False) -> None:
    """Accepts the grids in every area whose keys we hold."""
    ask_gateways(
        access,
        access.areas,
        lambda gateway, _: gateway.accept_ties(grids, keep_earlier=keep_earlier),
    )


def withdraw(access: Access, scenario: str) -> None:
    """Withdraws a scenario's acceptance in every area whose keys we hold."""
    accept(access, {scenario: Grid()})
