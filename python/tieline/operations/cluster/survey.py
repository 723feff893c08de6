"""Asking every node for its status."""

from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import psutil

from tieline.client import UnavailableError
from tieline.client.protocol import MUST_UPGRADE
from tieline.operations.cluster import processes
from tieline.operations.cluster.layout import Cluster, Node
from tieline.v1.coordinator_pb2 import GetStatusResponse

_PATIENCE_S = 3.0


@dataclass(frozen=True)
class Obstacle:
    """A fault in an area, or with None at the coordinator."""

    area: str | None
    text: str


@dataclass(frozen=True)
class Survey:
    """The nodes of a cluster at one moment, by name."""

    cluster: Cluster
    pids: dict[str, int]
    paused: set[str]
    statuses: dict[str, GetStatusResponse]
    # What the replicas that are not ready said.
    errors: dict[str, str]

    def group(self, area: str | None) -> GetStatusResponse | None:
        """The best informed status of a group, if any of its replicas is ready."""
        ready = [self.statuses.get(node.name) for node in self.cluster.replicas(area)]
        return max(filter(None, ready), key=lambda s: (s.epoch, s.node == s.leader), default=None)

    def leads(self, node: Node) -> bool:
        group = self.group(node.area)
        return group is not None and group.leader == node.name

    def trouble(self, node: Node) -> str | None:
        """Why a node is not ready, if it is not."""
        if node.name not in self.pids:
            return "down"
        if node.name in self.paused:
            return "paused"
        if node.role != "worker":
            return self.errors.get(node.name)
        group = self.group(node.area)
        return None if group and node.name in group.workers else "not known to its gateway"

    def leaderless(self) -> Iterator[Obstacle]:
        """The groups that cannot answer."""
        for area in [None, *self.cluster.members]:
            if not self.group(area):
                yield Obstacle(area, f"no replica of {area or 'the coordinator'} is ready")

    def unconfirmed(self) -> Iterator[Obstacle]:
        """The restored groups that wait for a person. No amount of waiting clears these."""
        for area in [None, *self.cluster.members]:
            if (group := self.group(area)) and group.files_unconfirmed:
                yield Obstacle(area, awaits_confirmation(area))

    def mismatches(self) -> list[Obstacle]:
        """Who must upgrade, according to each replica that has met another protocol."""
        found: dict[str, str | None] = {}
        for node in self.cluster.nodes:
            if status := self.statuses.get(node.name):
                found |= dict.fromkeys(status.mismatches, node.area)
            elif MUST_UPGRADE in (text := self.errors.get(node.name, "")):
                found[f"{node.area or 'the coordinator'}: {text}"] = node.area
        return [Obstacle(area, text) for text, area in found.items()]

    def obstacles(self) -> Iterator[Obstacle]:
        """All that would hold up a run."""
        if found := list(self._absences()):
            yield from found + self.mismatches()

    def _absences(self) -> Iterator[Obstacle]:
        yield from self.leaderless()
        coordinator = self.group(None)
        for area in self.cluster.members:
            if gateway := self.group(area):
                if not gateway.workers:
                    yield Obstacle(area, f"{area} has no worker")
                elif coordinator and area not in coordinator.attending_areas:
                    yield Obstacle(area, f"{area} is not connected to the coordinator")


def awaits_confirmation(area: str | None) -> str:
    return (
        f"{area or 'the coordinator'} was restored from a backup, and publishes nothing until its "
        "files have been loaded or confirmed again, with `tieline load` or `tieline confirm`. "
        "Repeat any outages and revisions since the backup first"
    )


def survey(cluster: Cluster, running: Mapping[str, psutil.Process]) -> Survey:
    """Gives each replica a few seconds to say that it is ready."""
    paused = {name for name, process in running.items() if processes.is_paused(process)}
    asked = [n for n in cluster.nodes if n.api and n.name in running and n.name not in paused]
    with ThreadPoolExecutor(max_workers=len(asked) + 1) as pool:
        replies = {node.name: pool.submit(_ask, cluster, node) for node in asked}
    found = Survey(cluster, {name: p.pid for name, p in running.items()}, paused, {}, {})
    for name, reply in replies.items():
        try:
            found.statuses[name] = reply.result()
        except UnavailableError as error:
            found.errors[name] = str(error).removeprefix(f"{name}: ")
    return found


def _ask(cluster: Cluster, node: Node) -> GetStatusResponse:
    with cluster.client_of(node, _PATIENCE_S) as replica:
        return replica.status()
