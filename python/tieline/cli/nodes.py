"""`up`, `status`, `load`, `down` and `worker`."""

import json
from pathlib import Path
from typing import Annotated

from typer import Argument, Exit, Option

from tieline.cli import options
from tieline.cli.exits import Status
from tieline.client import BadRequestError
from tieline.cluster import Cluster, Settings, loading


def up(
    study: options.StudyFolder,
    folder: options.Dir,
    replicas: Annotated[int, Option(help="In each group: 1, 3 or 5.")] = 3,
    workers: Annotated[int, Option(min=1, help="In each area.")] = 1,
    solve_floor: Annotated[
        list[str] | None,
        Option(metavar="[AREA=]SECONDS", help="Make every solver call take at least this long."),
    ] = None,
    solver: Annotated[
        str, Option(metavar="NAME", help="columns, plain or MODULE:CLASS.")
    ] = "default",
) -> None:
    """Start a whole cluster on this machine, or those of its nodes that are down."""
    from tieline.cluster import lifecycle

    if replicas not in (1, 3, 5):
        raise BadRequestError(f"--replicas: must be 1, 3 or 5, not {replicas}")
    floors_s = options.solve_floors(solve_floor or [])
    settings = Settings(str(study.resolve()), replicas, workers, solver, floors_s)
    cluster = lifecycle.up(folder, settings)
    print(f"{len(cluster.nodes)} nodes are running. {folder / 'cluster.json'} lists them.")


def status(folder: options.Dir, as_json: options.Json = False) -> None:
    """Show how every node is. The exit status is 4 if the cluster cannot take a run."""
    from tieline.cluster import processes
    from tieline.cluster.survey import survey

    cluster = Cluster.open(folder)
    seen = survey(cluster, processes.find(cluster.nodes))
    obstacles = [obstacle.text for obstacle in seen.obstacles()]
    nodes = [
        {
            "name": node.name,
            "role": node.role,
            "area": node.area,
            "pid": seen.pids.get(node.name),
            "address": node.api,
            "state": seen.trouble(node) or ("leader" if seen.leads(node) else "ready"),
        }
        for node in cluster.nodes
    ]
    if as_json:
        print(json.dumps({"nodes": nodes, "obstacles": obstacles}))
    else:
        from tieline.cli import screen

        screen.show_table(nodes, ["name", "pid", "address", "state"])
        print("\n".join(obstacles) or "The cluster can take a run.")
    raise Exit(Status.UNAVAILABLE if obstacles else Status.DONE)


def load(folder: options.Dir) -> None:
    """Load what has changed in the cluster's study. Runs under way keep what they began with."""
    cluster = Cluster.open(folder)
    if revision := loading.changed_study(cluster):
        loading.load_revision(cluster, revision)
    loading.load_scenarios(cluster)
    print(f"The cluster is up to date with {cluster.settings.study}.")


def down(folder: options.Dir) -> None:
    """Stop every node. A later `up` brings the cluster back with all its versions."""
    from tieline.cluster import lifecycle

    lifecycle.down(Cluster.open(folder))
    print("Every node has stopped.")


def worker(config: Annotated[Path, Argument(help="The worker's configuration file.")]) -> None:
    """Run one worker in the foreground."""
    from tieline.worker.config import WorkerConfig
    from tieline.worker.logs import log_as_json
    from tieline.worker.loop import Worker

    checked = WorkerConfig.read(config)
    log_as_json()
    Worker(checked).serve()
