"""Accepting ties: an area's gateway answers only for those in the public files that it was given.

See docs/acceptance.md.
"""

from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from tieline.client.access import Access
from tieline.client.results import ask_gateways
from tieline.v1.coordinator_pb2 import Grid


def public_grids(folder: Path) -> dict[str, Grid]:
    """grid.json under the empty name, and each usable scenario's version of it under its own."""
    from tieline.study import InputError, load_study, scenario_names  # slow to import

    grids = {"": load_study(folder, only=[]).grid.message()}
    for name in scenario_names(folder):
        with suppress(InputError):  # Whatever loads the scenario itself reports this.
            grids[name] = load_study(folder, name, only=[]).grid.message()
    return grids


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
