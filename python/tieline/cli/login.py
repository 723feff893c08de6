"""`login`."""

from datetime import timedelta
from typing import Annotated

from typer import Option

from tieline.cli import options
from tieline.cli.exits import tell
from tieline.client import Access, BadRequestError, ControlRoom, Endpoint, UnavailableError

# `up` and `demo` have done their work by the time that they ask for a link.
_LINK_PATIENCE_S = 3.0


def login(
    folder: options.Dir,
    area: Annotated[
        str | None, Option(metavar="NAME", help="Log in as this area's operator.")
    ] = None,
    lifetime: Annotated[
        str, Option("--for", metavar="TIME", help="How long the login lasts, at most 168h.")
    ] = "12h",
    read_only: Annotated[
        bool, Option("--read-only", help="Allow viewing only, as for a wall display.")
    ] = False,
    gateway: Annotated[
        bool, Option("--gateway", help="Open your area's own page, which shows its plan.")
    ] = False,
    as_json: options.Json = False,
) -> None:
    """Print a link that opens the control-room page, with the rights of your certificate."""
    access = Access.open(folder)
    endpoint = access.endpoint(access.own_area(area) if gateway else None)
    if area is not None:
        endpoint = endpoint.called_with(access.endpoint(access.own_area(area)).credentials)
    with ControlRoom(endpoint) as room:
        lasting = timedelta(seconds=options.seconds("--for", lifetime))
        granted = room.login(lasting, read_only=read_only)
    can = "start and cancel runs and change outages in your name" if granted.may_act else "watch"
    until = f"{granted.expires.ToDatetime():%Y-%m-%d %H:%M} UTC"
    tell(
        "\n".join([*granted.links, f"Whoever has one of these links can {can} until {until}."]),
        {
            "links": list(granted.links),
            "expires": granted.expires.ToJsonString(),
            "may_act": granted.may_act,
        },
        as_json=as_json,
    )


def link_to(coordinator: Endpoint) -> str | None:
    """A new login's link, if one can be had without delay."""
    try:
        with ControlRoom(coordinator, _LINK_PATIENCE_S) as room:
            return room.login().links[0]
    except (BadRequestError, UnavailableError):
        return None


def link_line(link: str | None) -> str:
    return f"Control room: {link or 'run `tieline login` for a link'}"
