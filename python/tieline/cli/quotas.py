"""`quota`: how many what-ifs an area's operator may submit."""

from datetime import timedelta
from typing import Annotated

from typer import Argument, Option

from tieline.cli import options
from tieline.cli.acceptance import Per
from tieline.cli.exits import tell
from tieline.client import Access, BadRequestError, Coordinator


def quota(
    folder: options.Dir,
    area: Annotated[
        str, Argument(metavar="[AREA]", help="The area. By default every quota is listed.")
    ] = "",
    most: Annotated[
        int | None,
        Option(
            metavar="N",
            min=0,
            max=1000,
            help="Let the area's operator submit N what-ifs in the time given by --per.",
        ),
    ] = None,
    per: Per = "",
    as_json: options.Json = False,
) -> None:
    """Let an area's operator run its own what-ifs. Without --most, show the quotas."""
    if per and most is None:
        raise BadRequestError("--per: needs --most")
    if most is not None and not area:
        raise BadRequestError("--most: needs an area")
    with Coordinator(Access.open(folder).endpoint()) as coordinator:
        if most is not None:
            length = timedelta(seconds=options.seconds("--per", per or "24h"))
            coordinator.set_quota(area, most, length)
        quotas = [found for found in coordinator.quotas() if area in ("", found.area)]
    lines = [
        f"{q.area} may submit {q.most} what-ifs in any {q.per.ToTimedelta()} ({q.used} used)."
        for q in quotas
    ]
    facts = {
        q.area: {"most": q.most, "per_s": q.per.ToTimedelta().total_seconds(), "used": q.used}
        for q in quotas
    }
    tell("\n".join(lines) or "No quota has been granted.", {"quotas": facts}, as_json=as_json)
