"""An area leaves a local cluster when the study's grid.json no longer lists it.

Its nodes keep running, so that its plans for earlier versions stay readable.
"""

from contextlib import suppress

from tieline.client import Gateway, UnavailableError
from tieline.client.access import FORMER_AREAS
from tieline.client.trust import Trust
from tieline.common import files
from tieline.operations.cluster import processes
from tieline.operations.cluster.layout import Cluster

_REMINDER_PATIENCE_S = 3.0


def must_agree(cluster: Cluster, staying: list[str]) -> list[str]:
    """The areas that are about to leave, except those that have been expelled."""
    trust = Trust.read(cluster.organisation(None))
    return [area for area in cluster.members if area not in staying and trust.partner(area)]


def awaits_stopped_gateway(cluster: Cluster, staying: list[str]) -> bool:
    """Whether an area cannot agree to leave until its gateway has been started again."""
    groups = map(cluster.replicas, must_agree(cluster, staying))
    return any(2 * len(processes.find(group)) < len(group) for group in groups)


def agree(cluster: Cluster, staying: list[str]) -> None:
    """Does what the operator of each area that leaves would do."""
    for area in must_agree(cluster, staying):
        with Gateway(cluster.endpoint(area)) as gateway:
            gateway.leave()


def remind_coordinator(cluster: Cluster) -> None:
    """A coordinator that has been restored from a backup may not know who has left."""
    for area in set(cluster.areas) - set(cluster.members):
        gateway = Gateway(cluster.endpoint(area), _REMINDER_PATIENCE_S)
        with suppress(UnavailableError), gateway:  # If it matters, loading the grid will say so.
            gateway.leave()


def record(cluster: Cluster, staying: list[str]) -> None:
    files.write_json(cluster.folder / FORMER_AREAS, [a for a in cluster.areas if a not in staying])
