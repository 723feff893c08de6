"""`schedule`."""

import json
import sys
from typing import Annotated

from typer import Option

from tieline.cli import options
from tieline.client import BadRequestError, Coordinator, Gateway
from tieline.cluster import Cluster, results

# A reader is promised an answer within 10 s, and Python may be slow to start on a busy machine.
PATIENCE_S = 7.0


def schedule(
    folder: options.Dir,
    version: Annotated[
        int | None, Option(metavar="N", min=1, max=2**63, help="By default the latest.")
    ] = None,
    node: Annotated[str | None, Option(metavar="NAME", help="Ask this replica only.")] = None,
    out: options.Out = None,
    as_json: options.Json = False,
) -> None:
    """Print a committed version: a table on a terminal, and otherwise JSON."""
    options.check_out(out)
    cluster = Cluster.open(folder)
    source: Coordinator | Gateway
    if node is None:
        source, areas = Coordinator(cluster.endpoint(), PATIENCE_S), cluster.areas
    elif (asked := cluster.node(node)).role == "worker":
        raise BadRequestError(f"--node: {node} is a worker, and holds no schedule")
    else:
        source = cluster.client_of(asked, PATIENCE_S)
        areas = [asked.area] if asked.area else cluster.areas
    with source:
        found = source.schedule(version or 0)
    if out:
        results.save_version(cluster, found, areas, out)
    if as_json or not sys.stdout.isatty():
        print(json.dumps({"version": found.version, "flows": results.flows_by_tie(found.flows)}))
    else:
        from tieline.cli import screen

        screen.show_schedule(found)
