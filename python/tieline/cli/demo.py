"""`demo`."""

import signal
from datetime import timedelta
from pathlib import Path
from tempfile import TemporaryDirectory

from typer import Exit

from tieline.cli.exits import Status
from tieline.cli.outcome import summary_of
from tieline.cli.runs import follow
from tieline.client import Coordinator, results
from tieline.cluster import Settings

GENERATORS = (20, 40)
DEADLINE = timedelta(minutes=15)


def demo() -> None:
    """Start a cluster, commit a schedule for twelve small areas, show it, and stop."""
    from tieline import generate
    from tieline.cli import screen, studies
    from tieline.cluster import lifecycle

    # However we are told to stop, the cluster must stop too.
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)
    with TemporaryDirectory(prefix="tieline-demo-") as scratch:
        study, folder, out = (Path(scratch, name) for name in ("study", "cluster", "result"))
        print(f"Generating twelve areas of {GENERATORS[0]} to {GENERATORS[1]} units.", flush=True)
        generate.generate(study, generate.Settings(generators=GENERATORS))
        print("Starting 13 groups of three replicas, and a worker for each area.", flush=True)
        with (
            lifecycle.running(folder, Settings(str(study))) as cluster,
            Coordinator(cluster.endpoint()) as coordinator,
        ):
            print("Agreeing on the flows of 30 ties in 48 periods.", flush=True)
            run = follow(coordinator, coordinator.submit(DEADLINE))
            if run.version:
                screen.show_schedule(coordinator.schedule())
                results.save_run(cluster.access(), run, out)
        print(summary_of(run))
        if not run.version:
            raise Exit(Status.REFUSED)
        studies.check(study, out)
