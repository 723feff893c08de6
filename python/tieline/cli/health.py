"""How every node is, as far as the asker can see."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from tieline.client import Access, ControlRoom, Endpoint, Gateway, UnavailableError
from tieline.cluster import Cluster, processes
from tieline.cluster.survey import survey
from tieline.v1.control_room_pb2 import GetHealthResponse
from tieline.v1.coordinator_pb2 import GetStatusResponse

_PATIENCE_S = 5.0

_Replica, _Area = GetHealthResponse.Replica, GetHealthResponse.Area
_REPLICA_STATES = {
    _Replica.STATE_LEADING: "leader",
    _Replica.STATE_FOLLOWING: "ready",
    _Replica.STATE_JOINING: "catching up",
}
_AREA_STATES = {
    _Area.STATE_ATTENDING: "leader",
    _Area.STATE_SILENT: "silent",
    _Area.STATE_ABSENT: "absent",
    _Area.STATE_AHEAD: "ahead",
}


@dataclass
class Health:
    """A row for each node, and all that would hold up a run."""

    nodes: list[dict[str, object]] = field(default_factory=list)
    obstacles: list[str] = field(default_factory=list)

    def add(self, name: str, role: str, area: str | None, state: str, **more: object) -> None:
        row = {"name": name, "role": role, "area": area, "pid": None, "address": None}
        self.nodes.append({**row, **more, "state": state})


def of_local(cluster: Cluster) -> Health:
    seen = survey(cluster, processes.find(cluster.nodes))
    health = Health(obstacles=[obstacle.text for obstacle in seen.obstacles()])
    for node in cluster.nodes:
        state = seen.trouble(node) or ("leader" if seen.leads(node) else "ready")
        pid = seen.pids.get(node.name)
        health.add(node.name, node.role, node.area, state, pid=pid, address=node.api)
    return health


def from_afar(access: Access) -> Health:
    """Our own area in full. Of another, the coordinator sees only the replica that leads."""
    health = Health()
    try:
        with ControlRoom(access.endpoint(), _PATIENCE_S) as room:
            _add_coordinators_view(health, room.health(), access)
    except UnavailableError as error:
        health.obstacles.append(f"the coordinator cannot be reached: {error}")
    for area in access.areas:
        _add_own_area(health, area, access.endpoint(area))
    return health


def _add_coordinators_view(health: Health, seen: GetHealthResponse, access: Access) -> None:
    for replica in seen.replicas:
        state = replica.trouble or _REPLICA_STATES.get(replica.state, "unreachable")
        address = access.endpoint().addresses.get(replica.name)
        health.add(replica.name, "coordinator", None, state, address=address)
    if not seen.epoch:
        health.obstacles.append("the coordinator has no leader")
        return
    for area in seen.areas:
        state = _AREA_STATES.get(area.state, "unknown")
        if area.name not in access.areas:
            health.add(area.replica or area.name, "gateway", area.name, state)
        if area.state != _Area.STATE_ATTENDING:
            health.obstacles.append(f"{area.name} is {state} at the coordinator")


def _add_own_area(health: Health, area: str, endpoint: Endpoint) -> None:
    def ask(name: str) -> GetStatusResponse | str:
        try:
            with Gateway(endpoint.only(name), _PATIENCE_S) as replica:
                return replica.status()
        except UnavailableError as error:
            return str(error).removeprefix(f"{name}: ")

    with ThreadPoolExecutor() as pool:
        replies = dict(zip(endpoint.addresses, pool.map(ask, endpoint.addresses), strict=True))
    ready = (reply for reply in replies.values() if not isinstance(reply, str))
    group = max(ready, key=lambda status: status.epoch, default=GetStatusResponse())
    for name, reply in replies.items():
        state = reply if isinstance(reply, str) else "leader" if name == group.leader else "ready"
        health.add(name, "gateway", area, state, address=endpoint.addresses[name])
    for worker in group.workers:
        health.add(worker, "worker", area, "ready")
    if not group.workers:
        health.obstacles.append(f"{area} has no {'worker' if group.node else 'ready replica'}")
