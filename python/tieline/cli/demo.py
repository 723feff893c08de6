"""`demo`."""

import os
import signal
import sys
from contextlib import ExitStack, nullcontext, redirect_stdout, suppress
from datetime import timedelta
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Annotated

from typer import Exit, Option

from tieline.cli import login, options, waiting
from tieline.cli.exits import Status, tell
from tieline.cli.outcome import report_of, summary_of
from tieline.cli.runs import await_outcome
from tieline.client import Coordinator, results
from tieline.operations.cluster import Settings

GENERATORS = (20, 40)
DEADLINE = timedelta(minutes=15)
IMPROVE_FOR_S = 3.0
# On fewer cores the heartbeats and probes of 39 replicas can leave little time for the solvers.
CORES_FOR_REPLICATION = 4


def demo(
    # Leaves time to look at the control-room page. The gain was not measured. It is off so that the
    # demo ends and cleans up by itself. Turn it on to explore the cluster. No journal entry covers
    # it.
    stay: Annotated[
        bool, Option("--stay", help="Keep the cluster and its control-room page up until Ctrl-C.")
    ] = False,
    as_json: options.Json = False,
) -> None:
    """Start a cluster, commit a schedule for twelve small areas, show it, and stop.

    On fewer than four cores, each group has one replica instead of three.
    """
    from tieline import generate
    from tieline.cli import screen, studies
    from tieline.operations.cluster import lifecycle

    commentary = sys.stderr if as_json else sys.stdout
    say = partial(print, file=commentary, flush=True)
    # However we are told to stop, the cluster must stop too.
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)
    with TemporaryDirectory(prefix="tieline-demo-") as scratch:
        study, folder, out = (Path(scratch, name) for name in ("study", "cluster", "result"))
        say(f"Generating twelve areas of {GENERATORS[0]} to {GENERATORS[1]} units.")
        generate.generate(study, generate.Settings(generators=GENERATORS))
        replicas = 3 if len(os.sched_getaffinity(0)) >= CORES_FOR_REPLICATION else 1
        size = "three replicas" if replicas == 3 else "one replica, as there are few cores"
        say(f"Starting 13 groups of {size}, and a worker for each area.")
        with ExitStack() as stack:
            settings = Settings(str(study), replicas, improve_for_s=IMPROVE_FOR_S)
            with waiting.reminding(waiting.STARTING):
                cluster = stack.enter_context(lifecycle.running(folder, settings))
            coordinator = stack.enter_context(Coordinator(cluster.endpoint()))
            say(login.link_line(login.link_to(cluster.endpoint())))
            say("Agreeing on the flows of 30 ties in 48 periods.")
            # On a terminal the run shows its own progress.
            with nullcontext() if sys.stderr.isatty() else waiting.reminding("Still negotiating"):
                run = await_outcome(coordinator, coordinator.submit(DEADLINE))
            if run.version and not as_json:
                screen.show_schedule(coordinator.schedule())
            if run.version:
                results.save_run(cluster.access(), run, out)
            if stay:
                say(f"The control room is open until Ctrl-C. Commands take --dir {folder}")
                with suppress(KeyboardInterrupt):
                    signal.pause()
            else:
                say("Stopping. `tieline demo --stay` would leave the control room open.")
        tell(summary_of(run), report_of(run), as_json=as_json)
        if not run.version:
            raise Exit(Status.REFUSED)
        with redirect_stdout(commentary):
            studies.check(study, out)
