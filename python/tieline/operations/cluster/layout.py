"""Which nodes a local cluster has, and where their files and ports are.

settings.json       what `up` was asked for; all else follows from it
cluster.json        the nodes and their pids, for other programs to read
former-areas.json   the areas that have left, whose nodes still run
loaded.json         digests of the study's files as they were loaded
credentials/        coordination/ and areas/<area>/: each party's own folder
nodes/<name>/       what `tieline enrol` writes, node.log, and data/ for replicated state
"""

import json
from dataclasses import dataclass, field, replace
from functools import cached_property
from pathlib import Path
from typing import Any, Literal, Self

from tieline.client import Access, BadRequestError, Coordinator, Endpoint, Gateway, group_client
from tieline.common.named_code import allow_solver

Role = Literal["coordinator", "gateway", "worker"]

# Ports count up from here, well below those that Linux gives to outgoing connections.
FIRST_PORT = 17400
FIRST_MONITOR_PORT = 20400
FIRST_PAGE_PORT = 17380
FIRST_AREA_PAGE_PORT = 26400


@dataclass(frozen=True)
class Settings:
    """The arguments of `up`."""

    study: str  # an absolute path
    replicas: int = 3
    workers: int = 1
    solver: str = "default"
    # By area. The empty name stands for every area that is not named.
    solve_floor_s: dict[str, float] = field(default_factory=dict)
    # How long a run may look for a cheaper agreement, unless it names a time itself.
    improve_for_s: float | None = None
    bids_only: list[str] = field(default_factory=list)  # areas, or "all"
    # By area: the external program that is its engine, as a worker's node.json has it.
    programs: dict[str, dict[str, Any]] = field(default_factory=dict)
    twin: list[str] = field(default_factory=list)  # areas, or "all"


@dataclass(frozen=True)
class Node:
    """One process. The coordinator's replicas have no area, and workers have only a monitor."""

    name: str
    role: Role
    area: str | None
    folder: Path
    api: str | None = None
    peer: str | None = None
    monitor: str | None = None
    page: str | None = None

    @property
    def config(self) -> Path:
        return self.folder / "node.json"

    @property
    def log(self) -> Path:
        return self.folder / "node.log"

    @property
    def data_dir(self) -> Path:
        return self.folder / "data"


@dataclass(frozen=True)
class Cluster:
    """A cluster's folder. Wherever an area is asked for, None names the coordination service."""

    folder: Path
    settings: Settings
    areas: list[str]
    host: str

    @staticmethod
    def is_in(folder: Path) -> bool:
        return (folder / "settings.json").exists()

    @classmethod
    def open(cls, folder: Path) -> Self:
        path = folder / "settings.json"
        try:
            saved = json.loads(path.read_bytes())
            settings = Settings(**saved["up"])
            allow_solver(settings.solver)  # It was given to `up` as an option.
            return cls(folder.resolve(), settings, saved["areas"], saved["host"])
        except (FileNotFoundError, NotADirectoryError):
            raise BadRequestError(f"--dir: {folder} holds no cluster: see `tieline up`") from None
        except (ValueError, KeyError, TypeError) as error:
            raise BadRequestError(f"{path}: is damaged: {error!r}") from None

    @property
    def members(self) -> list[str]:
        """The areas that have not left."""
        former = self.access().former_areas
        return [area for area in self.areas if area not in former]

    @cached_property
    def nodes(self) -> list[Node]:
        nodes: list[Node] = []
        port = FIRST_PORT
        for area in [None, *self.areas]:
            role: Role = "gateway" if area else "coordinator"
            for index in range(self.settings.replicas):
                addresses = f"{self.host}:{port}", f"{self.host}:{port + 1}"
                nodes.append(self._node(role, area, index, *addresses))
                port += 2
            if area:
                nodes += (self._node("worker", area, i) for i in range(self.settings.workers))
        numbered = enumerate(nodes, FIRST_MONITOR_PORT)
        return [replace(node, monitor=f"{self.host}:{port}") for port, node in numbered]

    def node(self, name: str) -> Node:
        for node in self.nodes:
            if node.name == name:
                return node
        raise BadRequestError(f"--node: {self.folder / 'cluster.json'} has none named {name!r}")

    def replicas(self, area: str | None) -> list[Node]:
        return [node for node in self.nodes if node.area == area and node.role != "worker"]

    def organisation(self, area: str | None) -> Path:
        """A party's own folder."""
        return self.folder / "credentials" / (f"areas/{area}" if area else "coordination")

    def endpoint(self, area: str | None = None) -> Endpoint:
        """The coordinator as its dispatcher sees it, or a gateway as its operator does."""
        return Access.open(self.organisation(area)).endpoint(area)

    def access(self) -> Access:
        """Every party's at once, which only a local cluster can give."""
        return Access.open(self.folder)

    def client_of(self, replica: Node, patience_s: float) -> Coordinator | Gateway:
        """A client that asks one replica only."""
        endpoint = self.endpoint(replica.area).only(replica.name)
        return group_client(replica.area, endpoint, patience_s)

    def _node(self, role: Role, area: str | None, index: int, *addresses: str) -> Node:
        name = f"{area}-{role}-{index}" if area else f"{role}-{index}"
        node = Node(name, role, area, self.folder / "nodes" / name, *addresses)
        if role == "worker":
            return node
        first = FIRST_PAGE_PORT
        if area:
            first = FIRST_AREA_PAGE_PORT + self.areas.index(area) * self.settings.replicas
        return replace(node, page=f"{self.host}:{first + index}")
