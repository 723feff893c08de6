"""`up`, `status`, `load`, `confirm`, `leave`, `forget-epoch`, `down` and `worker`."""

import json
import posixpath
from dataclasses import asdict, replace
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

from typer import Argument, Exit, Option

from tieline.cli import login, options, waiting
from tieline.cli.exits import Status, tell
from tieline.client import Access, BadRequestError, Gateway, group_client
from tieline.operations.cluster import Cluster, Settings, folder_load, leaving, loading
from tieline.operations.cluster.study_files import StudyFiles

if TYPE_CHECKING:
    from tieline.study.changes import Comparison


def up(
    study: options.StudyFolder,
    folder: options.Dir,
    replicas: Annotated[
        int, Option(help="Replicas of the coordinator and of each gateway: 1, 3 or 5.")
    ] = 3,
    workers: Annotated[int, Option(min=1, help="The number of workers in each area.")] = 1,
    # Only for trials: see `solve_floor_s` in area/worker/config.py.
    solve_floor: Annotated[
        list[str] | None,
        Option(
            metavar="[AREA=]SECONDS",
            help="Imitate a slow solver: make every call take at least this long. "
            "Without AREA=, it applies to every area that you have not named.",
        ),
    ] = None,
    # Shows how a study fares with engines that return only whole plans. It gains a run nothing,
    # which is why it is off: with one such area at 40 s a call and the others at 2 s, 19 full-size
    # cold rehearsals cost 0.019% more in the median, and 0.090% at worst (before the changes for
    # scarce days). Turn it on for a trial before connecting such an engine. See
    # journal/integer-only.md.
    bids_only: Annotated[
        list[str] | None,
        Option(
            metavar="AREA|all",
            help="Imitate an operator's engine that takes bids and returns only complete plans.",
        ),
    ] = None,
    # Only for trials: see `twin` in area/worker/config.py.
    twin: Annotated[
        list[str] | None,
        Option(
            metavar="AREA|all",
            help="Let the relaxation of an area's file answer the rounds for its slow solver. "
            "The twin has no --solve-floor, and a redispatch takes a tenth of it.",
        ),
    ] = None,
    solver: Annotated[
        str,
        Option(metavar="NAME", help="The areas' solver: default, columns, plain or MODULE:CLASS."),
    ] = "default",
    engines: options.Engines = None,
    engine_time_limit: options.EngineTimeLimit = "60s",
    improve_for: Annotated[
        str | None, Option(metavar="TIME", help="The default for `tieline run --improve-for`.")
    ] = None,
    as_json: options.Json = False,
) -> None:
    """Start a trial cluster on this machine, or restart its nodes that are down.

    All the private keys are in one folder, so do not use it in production. In DIR, `cluster.json`
    lists each node's `name`, `role`, `area`, `pid`, `data_dir`, `address`, `config`, `log` and
    `monitor`. `nodes/NAME` has a node's files, and `credentials` each party's. Each cluster has
    its own loopback address, so several can run at once.

    It returns when the cluster can take a run, and skips an invalid scenario with a warning. Run it
    again with the same arguments to start the nodes that are down and load what has changed. The
    study's folder need no longer exist. It only warns of a paused node, or of one that is still
    catching up after 20 s. After a minute without progress it exits with status 4, and leaves the
    nodes running.
    """
    from tieline.operations.cluster import lifecycle

    if replicas not in (1, 3, 5):
        raise BadRequestError(f"--replicas: must be 1, 3 or 5, not {replicas}")
    floors_s = options.solve_floors(solve_floor or [])
    most = options.time_to_improve(improve_for)
    most_s = None if most is None else most.total_seconds()
    settings = Settings(str(study.resolve()), replicas, workers, solver, floors_s, most_s)
    settings = replace(settings, bids_only=sorted(set(bids_only or [])))
    settings = replace(settings, twin=sorted(set(twin or [])))
    for area, program in options.programs(engines, engine_time_limit).items():
        settings.programs[area] = program.model_dump()
    with waiting.reminding(waiting.STARTING):
        cluster = lifecycle.up(folder, settings)
    link = login.link_to(cluster.endpoint())
    tell(
        f"{len(cluster.nodes)} nodes are running. {folder / 'cluster.json'} lists them.\n"
        + login.link_line(link),
        {"nodes": len(cluster.nodes), "areas": cluster.areas, "page": link},
        as_json=as_json,
    )


def status(folder: options.Dir, as_json: options.Json = False) -> None:
    """Show the cluster's health. The exit status is 4 if it cannot take a run.

    It warns of links that are cut or slow, and says when each series runs out. Of another party's
    area it shows only the connection to the coordinator.
    """
    from tieline.operations.health import review

    seen = review.of_folder(folder)
    if as_json:
        print(json.dumps(asdict(seen)))
    else:
        from tieline.cli import screen

        shown = ("name", "pid", "address", "state")
        screen.show_table(seen.nodes, [key for key in shown if any(n[key] for n in seen.nodes)])
        print(seen.verdict())
    raise Exit(Status.UNAVAILABLE if seen.obstacles else Status.DONE)


def load(
    folder: options.Dir,
    study: Annotated[
        Path | None,
        Argument(metavar="[STUDY]", help="The folder to load. A local cluster does not need it."),
    ] = None,
    replacing: Annotated[
        list[str] | None,
        Option(
            "--replace",
            metavar="PATH",
            help="Load this part of the study even if that undoes a change made elsewhere, or "
            "changes a day's demand tenfold.",
        ),
    ] = None,
    keeping: Annotated[
        list[str] | None,
        Option(
            "--keep", metavar="PATH", help="At a conflict in this part, leave what is in force."
        ),
    ] = None,
    fenced: Annotated[
        list[str] | None,
        Option(
            metavar="AREA",
            help="Remove this expelled area without its consent. You vouch that its gateway is "
            "stopped or gone, or that its operator has run `tieline leave`.",
        ),
    ] = None,
    as_json: options.Json = False,
) -> None:
    """Load what has changed in the grid, your area's file or their scenarios."""
    changes: dict[str, Comparison] = {}
    choices = folder_load.Choices(
        on_change=changes.__setitem__,
        replace=[*map(posixpath.normpath, replacing or [])],
        keep=[*map(posixpath.normpath, keeping or [])],
        fenced=fenced or [],
    )
    if Cluster.is_in(folder):
        cluster = Cluster.open(folder)
        if study and str(study.resolve()) != cluster.settings.study:
            raise BadRequestError(f"{study}: this cluster's study is {cluster.settings.study}")
        study, kept = Path(cluster.settings.study), _load_local(cluster, choices)
        parts = ["grid", *cluster.members]
    elif study:
        parts, kept = folder_load.load_own_part(Access.open(folder), study, choices)
    else:
        raise BadRequestError("STUDY: is needed, because --dir is not a local cluster")
    text = f"These are up to date with {study} and its scenarios: {', '.join(parts)}."
    if kept:
        text += f" Changes made elsewhere stay in {', '.join(kept)}."
    facts: dict[str, object] = {"study": str(study), "loaded": parts, "kept": kept}
    facts["changes"] = {area: changes[area].facts() for area in sorted(changes)}
    lines = [f"{area}: {line}" for area in sorted(changes) for line in changes[area].lines()]
    tell("\n".join([text, *lines]), facts, as_json=as_json)


def _load_local(cluster: Cluster, choices: folder_load.Choices) -> list[str]:
    study = StudyFiles.read(Path(cluster.settings.study))
    study.read_scenarios()
    if leaving.awaits_stopped_gateway(cluster, study.study.grid.areas):
        from tieline.operations.cluster import lifecycle

        lifecycle.restart(cluster)
    return loading.load(cluster, study, choices)


def confirm(folder: options.Dir, as_json: options.Json = False) -> None:
    """After a restore, confirm that the backup's files are current, so that runs can publish."""
    access = Access.open(folder)
    waiting = folder_load.unconfirmed_groups(access)
    for area in waiting:
        with group_client(area, access.endpoint(area)) as group:
            group.confirm_files()
    names = [area or "the coordinator" for area in waiting]
    text = (
        f"Confirmed the files of {', '.join(names)}." if names else "Nothing awaits confirmation."
    )
    tell(text, {"confirmed": [area or "grid" for area in waiting]}, as_json=as_json)


def leave(folder: options.Dir, as_json: options.Json = False) -> None:
    """Give your consent, as an operator, for your area to be removed from the grid."""
    access = Access.open(folder)
    if not access.is_one_area():
        raise BadRequestError(
            "--dir: must hold one area's credentials. On a local cluster, take the area out of "
            "grid.json and run `tieline load`"
        )
    area = access.own_area()
    with Gateway(access.endpoint(area)) as gateway:
        gateway.leave()
    text = f"The coordination service can now load a grid without {area}."
    tell(text, {"leaving": area}, as_json=as_json)


def forget_epoch(
    epoch: Annotated[
        int, Argument(min=1, max=2**64 - 1, help="The false epoch, as `tieline status` gives it.")
    ],
    folder: options.Dir,
    as_json: options.Json = False,
) -> None:
    """Have your area follow the coordinator again, after an impostor has named a later epoch."""
    access = Access.open(folder)
    if not access.is_one_area():
        raise BadRequestError("--dir: must hold one area's credentials")
    area = access.own_area()
    with Gateway(access.endpoint(area)) as gateway:
        gateway.forget_epoch(epoch)
    tell(f"{area} does not hold to epoch {epoch}.", {"forgotten": epoch}, as_json=as_json)


def down(folder: options.Dir, as_json: options.Json = False) -> None:
    """Stop every node. A later `up` brings the cluster back with all its versions."""
    from tieline.operations.cluster import lifecycle

    lifecycle.down(Cluster.open(folder))
    tell("Every node has stopped.", {"stopped": True}, as_json=as_json)


def worker(
    config: Annotated[Path, Argument(help="The worker's configuration file.")],
    _: Annotated[bool, Option("--json", help="Print an error as JSON. The log always is.")] = False,
) -> None:
    """Run one worker in the foreground."""
    from tieline.area.worker.config import WorkerConfig
    from tieline.area.worker.logs import log_as_json
    from tieline.area.worker.loop import Worker

    checked = WorkerConfig.read(config)
    log_as_json()
    Worker(checked).serve()
