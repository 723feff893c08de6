"""`revoke-vote`."""

from typing import Annotated

from typer import Argument

from tieline.cli import options
from tieline.cli.exits import tell
from tieline.client import Access, Coordinator


def revoke_vote(
    area: Annotated[str, Argument(metavar="AREA", help="The area that has asked for this.")],
    folder: options.Dir,
    as_json: options.Json = False,
) -> None:
    """End an area's standing vote, so that no run goes on without it."""
    with Coordinator(Access.open(folder).endpoint()) as coordinator:
        coordinator.revoke_standing_vote(area)
    text = f"No run goes on without {area} until it has voted again."
    tell(text, {"area": area, "revoked": True}, as_json=as_json)
