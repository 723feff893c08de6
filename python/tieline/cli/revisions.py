"""`revise`: what an operator tells its own gateway while the service runs."""

import json
from pathlib import Path
from typing import Annotated

from typer import Argument, Option

from tieline.cli import options
from tieline.client import Access, Gateway


def revise(
    path: Annotated[Path, Argument(metavar="FILE", help="The area's file, or a patch on it.")],
    folder: options.Dir,
    area: options.Area = None,
    patch: Annotated[
        bool, Option("--patch", help="FILE is a JSON Merge Patch, such as a new wind forecast.")
    ] = False,
    scenario: Annotated[
        str, Option(metavar="NAME", help="FILE is a patch for this scenario's runs only.")
    ] = "",
    as_json: options.Json = False,
) -> None:
    """Load a new forecast or a scenario for your area, for the runs that start next."""
    from tieline.client import revising
    from tieline.study.model_file import read_area_source

    access, file = Access.open(folder), read_area_source(path)
    area = access.own_area(area)
    with Gateway(access.endpoint(area)) as gateway:
        if scenario:
            revision = revising.load_patch(gateway, scenario, file, access.coordinator)
        else:
            load = revising.patch_file if patch else revising.replace_file
            revision = load(gateway, file, access.coordinator)
    report = {"area": area, "revision": revision, "scenario": scenario or None}
    loaded = f"scenario {scenario} on revision" if scenario else "revision"
    print(json.dumps(report) if as_json else f"{area} now has {loaded} {revision}.")
