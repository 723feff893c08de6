"""`scenarios`."""

from pathlib import Path
from typing import Annotated

from typer import Option

from tieline.cli import options
from tieline.cli.exits import tell
from tieline.client import Access, BadRequestError, group_client
from tieline.operations.cluster import Cluster, folder_load
from tieline.v1.coordinator_pb2 import ListScenariosResponse


def scenarios(
    folder: options.Dir,
    delete: Annotated[
        str, Option(metavar="NAME", help="Delete this scenario, and refuse its open runs.")
    ] = "",
    as_json: options.Json = False,
) -> None:
    """List the scenarios or delete one. An operator sees only its own area's patches."""
    access = Access.open(folder)
    if delete:
        _check_deletable(access, delete)
        folder_load.delete_scenario(access, delete)
    held = _held(access)
    report = {"scenarios": list(held.scenarios), "outdated": []}  # Programs may read both.
    tell("\n".join(held.scenarios) or "There are no scenarios.", report, as_json=as_json)


def _held(access: Access) -> ListScenariosResponse:
    area = access.own_area() if access.is_one_area() else None
    with group_client(area, access.endpoint(area)) as group:
        return group.scenarios()


def _check_deletable(access: Access, name: str) -> None:
    held = _held(access)
    if name not in held.scenarios:
        raise BadRequestError(f"--delete: there is no scenario {name!r}")
    if Cluster.is_in(access.folder):
        source = Path(Cluster.open(access.folder).settings.study, "scenarios", name)
        if source.is_dir():
            raise BadRequestError(f"--delete: remove {source} first, or it would be loaded again")
