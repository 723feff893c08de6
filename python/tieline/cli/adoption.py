"""`adopt`."""

from typing import Annotated

from typer import Option

from tieline.cli import options
from tieline.cli.exits import tell
from tieline.client import Access, Gateway, results

# The area may have to plan again first, and revokes its vote if that takes three minutes.
_PATIENCE = "3m"


def adopt(
    folder: options.Dir,
    area: options.Area = None,
    from_period: Annotated[
        int | None,
        Option(
            metavar="K",
            min=0,
            max=2**31,
            help="The first period that may change. The default is the first that has not begun.",
        ),
    ] = None,
    timeout: Annotated[
        str, Option(metavar="TIME", help="Exit with status 4 if no plan is ready for this long.")
    ] = _PATIENCE,
    node: Annotated[str | None, Option(metavar="NAME", help="Ask this replica only.")] = None,
    out: options.Out = None,
    as_json: options.Json = False,
) -> None:
    """Put your area's plan for its newest files in force, while no run can do that.

    It has the flows of your standing vote, and goes on to the end of the next roll's horizon. Later
    runs continue from it. --out writes it, as `schedule --in-force` does from now on.
    """
    patience_s = options.seconds("--timeout", timeout)
    options.check_out(out)
    access = Access.open(folder)
    name = access.own_area(area or (access.group_of(node) if node else None))
    endpoint = access.endpoint(name).only(node) if node else access.endpoint(name)
    with Gateway(endpoint) as gateway:
        adopted = gateway.adopt(from_period, patience_s)
        if out:
            results.save_in_force(name, *gateway.in_force(), out)
    times = {
        key: getattr(adopted, key).ToJsonString() if adopted.HasField(key) else None
        for key in ("from", "until")
    }
    span = " ({from} to {until})".format_map(times) if times["from"] else ""
    verb = "has adopted" if adopted.changed else "had already adopted"
    text = (
        f"{name} {verb} the plan for its newest files, from period {adopted.from_period} "
        f"of version {adopted.version}{span}."
    )
    facts = {"area": name, "version": adopted.version, "from_period": adopted.from_period}
    tell(text, facts | times | {"changed": adopted.changed}, as_json=as_json)
