"""Tests that share a cluster begin only once it has got over the test before."""

from pathlib import Path

from tieline.operations.cluster import Cluster, lifecycle, processes
from tieline.operations.health import review

from tests.waiting import eventually


def await_health(folder: Path) -> None:
    """A node that wakes from a pause reports lost workers and links for a moment, and each view
    learns of that by a clock of its own. A test would take that for the effect of its own fault."""
    cluster = Cluster.open(folder)
    if not (running := processes.find(cluster.nodes)):
        return  # The tests begin with it stopped.
    if len(running) < len(cluster.nodes):
        lifecycle.up(folder, cluster.settings)
    faults = list[object]()

    def is_healthy() -> bool:
        views = review.of_local(cluster), review.of_folder(cluster.organisation(None))
        faults[:] = [
            *(obstacle for view in views for obstacle in view.obstacles),
            *(text for view in views for text in view.warnings if "is cut off" in text),
            *(n for view in views for n in view.nodes if n["state"] not in ("leader", "ready")),
        ]
        return not faults

    try:
        eventually(is_healthy)
    except AssertionError:
        raise AssertionError(f"an earlier test has left the cluster with {faults}") from None
