"""`files`: what the service holds, as a study."""

from pathlib import Path
from typing import Annotated

from typer import Option

from tieline.cli import options
from tieline.cli.exits import tell
from tieline.client import Access


def files(
    folder: options.Dir,
    out: Annotated[Path, Option(metavar="STUDY", help="Write the study here.")],
    version: Annotated[
        int | None,
        Option(metavar="N", help="The files that this version was based on, not those in force."),
    ] = None,
    overwrite: Annotated[
        bool, Option("--overwrite", help="Replace files in STUDY that came from elsewhere.")
    ] = False,
    as_json: options.Json = False,
) -> None:
    """Write the files in force as a study, as far as your credentials may read them."""
    access = Access.open(folder)
    options.check_out(out)

    from tieline.client import stored_files
    from tieline.operations.cluster.fetched import note_fetched

    found = stored_files.read(access, version)
    found.write(out, overwrite=overwrite)
    note_fetched(access, out, found.areas)
    lines = [f"{out} has the files {f'of version {version}' if version else 'in force'}."]
    if found.revisions:
        lines.append(f"Revisions: {', '.join(f'{a} {n}' for a, n in found.revisions.items())}.")
    if found.scenario:
        lines.append(f"They include the changes of its scenario, {found.scenario}.")
    if found.missing_areas:
        lines.append(f"Only their operators can add those of {', '.join(found.missing_areas)}.")
    facts: dict[str, object] = {"files": sorted(found.contents), "version": version}
    facts |= {"revisions": found.revisions}
    facts |= {"scenario": found.scenario or None, "missing_areas": found.missing_areas}
    tell("\n".join(lines), facts, as_json=as_json)
