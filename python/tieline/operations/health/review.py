"""The health of every node that the caller's credentials can reach."""

from collections.abc import Collection, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from tieline.client import Access, ControlRoom, Coordinator, Endpoint, Gateway, UnavailableError
from tieline.operations.cluster import Cluster, processes
from tieline.operations.cluster.survey import awaits_confirmation, survey
from tieline.operations.health import expiries, stores, votes
from tieline.v1.control_room_pb2 import GetHealthResponse
from tieline.v1.coordinator_pb2 import GetStatusResponse, StoreHealth
from tieline.v1.trust_pb2 import Expiry

_PATIENCE_S = 5.0
# A round trip that is worth an operator's attention.
_SLOW_MS = 200
_IS_SLOW = "has round trips of"
# More than replicas can differ by while they agree.
_CLOCKS_DIFFER_S = 10
_LINK_ENDS = {"coordinator": "the coordinator", "workers": "its workers"}

_Replica, _Area = GetHealthResponse.Replica, GetHealthResponse.Area
_REPLICA_STATES = {
    _Replica.STATE_LEADING: "leader",
    _Replica.STATE_FOLLOWING: "ready",
    _Replica.STATE_JOINING: "catching up",
}
_NOT_VOTING = (_Replica.STATE_JOINING, _Replica.STATE_UNREACHABLE)
_AREA_STATES = {
    _Area.STATE_ATTENDING: "leader",
    _Area.STATE_SILENT: "silent",
    _Area.STATE_ABSENT: "absent",
    _Area.STATE_AHEAD: "ahead",
    _Area.STATE_NO_WORKER: "no worker",
    _Area.STATE_FILES_UNCONFIRMED: "files unconfirmed",
}


@dataclass
class Health:
    """A row for each node, all that would hold up a run, and the faults that would not."""

    nodes: list[dict[str, object]] = field(default_factory=list)
    obstacles: list[str] = field(default_factory=list)
    warnings: list[str] = field(default_factory=list)
    # How far the input files reach in time. That is no fault.
    notes: list[str] = field(default_factory=list)
    series_ends: dict[str, str] = field(default_factory=dict)
    absent: list[str] = field(default_factory=list)  # from the latest version
    standing_votes: dict[str, dict[str, object]] = field(default_factory=dict)  # by area

    def add(self, name: str, role: str, area: str | None, state: str, **more: object) -> None:
        row = {"name": name, "role": role, "area": area, "pid": None, "address": None}
        self.nodes.append({**row, **more, "state": state})

    def warn_of_links(self, replicas: Collection[GetStatusResponse], *, coordinator: bool) -> None:
        """Leaves out the links whose other end is known to be down."""
        up = {replica.node for replica in replicas} | ({"coordinator"} if coordinator else set())
        for replica in replicas:
            for link in replica.links:
                if link.to not in up and not (link.to == "workers" and replica.workers):
                    continue
                end = _LINK_ENDS.get(link.to, link.to)
                if link.cut:
                    self.warnings.append(f"{replica.node} is cut off from {end}")
                elif link.round_trip_ms >= _SLOW_MS:
                    took = f"{link.round_trip_ms:.0f} ms"
                    self.warnings.append(f"{replica.node} {_IS_SLOW} {took} to {end}")

    def warn_of_mismatches(self, texts: Iterable[str]) -> None:
        self.warnings += [text for text in dict.fromkeys(texts) if text not in self.obstacles]

    def warn_of_areas(self, seen: GetHealthResponse) -> None:
        self.warnings += [
            f"{area.name} reaches the coordinator's leader through {area.relayed_by}"
            for area in seen.areas
            if area.relayed_by
        ]
        held = (area.name for area in seen.areas if area.held)
        self.warnings += [
            f"{name} is held at an earlier plan in the latest version" for name in held
        ]

    def review_votes(
        self, coordinator: GetStatusResponse | None, gateways: Collection[GetStatusResponse]
    ) -> None:
        """The coordinator's record counts. Without it, an area still knows of its own vote."""
        heard = coordinator or GetStatusResponse()
        latest = max(status.latest_version for status in (heard, *gateways))
        recorded = {vote.area: vote for vote in heard.standing_votes}
        own = {vote.area: vote for status in gateways for vote in status.standing_votes}
        known = recorded if latest else own  # A restore ends votes without the areas' knowledge.
        self.absent = list(heard.absent_areas)
        self.standing_votes = {area: votes.facts(vote, latest) for area, vote in known.items()}
        self.notes += votes.notes(known.values(), latest)
        self.warnings += [f"version {latest} went on without {area}" for area in self.absent]
        self.warnings += votes.warnings(recorded.values(), latest)
        for area, vote in own.items():
            self.warnings += votes.own_warnings(vote, recorded.get(area))

    def review_files(self, area: str, status: GetStatusResponse) -> None:
        if status.no_file:
            self.obstacles.append(f"{area} has no file: run `tieline load`")
        if status.no_accepted_ties:
            self.obstacles.append(f"{area} has accepted no ties: run `tieline load`")

    def review_timetable(self, coordinator: Endpoint) -> None:
        """The slots are read before the time, so none can have opened in between."""
        with Coordinator(coordinator, _PATIENCE_S) as client:
            listed = client.timetable(limit=1)
        if not (listed.HasField("timetable") and listed.slots):
            return
        with ControlRoom(coordinator, _PATIENCE_S) as room:
            early_s = listed.slots[0].opens.seconds - room.overview().now.seconds
        if early_s > _CLOCKS_DIFFER_S:
            self.obstacles.append(
                f"the timetable is idle until {listed.next.opens.ToJsonString()}, since the clocks "
                "have gone back: check them, undo any mistaken roll, and set the timetable again"
            )

    def review_grid(self, coordinator: Endpoint, gateways: Mapping[str, Endpoint]) -> None:
        from tieline.operations.health.readiness import review

        found = review(coordinator, gateways, _PATIENCE_S, with_areas=not self.obstacles)
        self.obstacles += found.obstacles
        self.warnings += found.warnings
        self.notes += found.notes
        self.series_ends = found.series_ends

    def warn_of_expiries(self, reported: Iterable[Expiry]) -> None:
        self.warnings += expiries.warnings(reported)

    def review_group(
        self, area: str | None, members: Collection[str], ready: Mapping[str, StoreHealth]
    ) -> None:
        """Warns of a group's missing replicas and of its stores. The fullest store counts."""
        group = area or "the coordinator"
        self.warnings += [*stores.restarts(group, members, ready), *stores.damage(ready)]
        self.warnings += stores.archives(ready)
        fullest = max(ready.values(), key=lambda s: (s.full, s.filling), default=StoreHealth())
        if fullest.full:
            self.obstacles.append(stores.full(group, fullest))
        elif fullest.filling:
            self.warnings.append(stores.filling(group, fullest))

    def verdict(self) -> str:
        if self.obstacles:
            return "\n".join(self.notes + self.warnings + self.obstacles)
        # Long round trips are listed, but are no fault: the machine may just be busy or far away.
        faulty = any(_IS_SLOW not in warning for warning in self.warnings)
        faulty |= any(node["state"] not in ("leader", "ready") for node in self.nodes)
        despite = ", despite the faults above" if faulty else ""
        return "\n".join([*self.notes, *self.warnings, f"The cluster can take a run{despite}."])


def of_folder(folder: Path) -> Health:
    return (
        of_local(Cluster.open(folder)) if Cluster.is_in(folder) else of_remote(Access.open(folder))
    )


def of_local(cluster: Cluster) -> Health:
    seen = survey(cluster, processes.find(cluster.nodes))
    health = Health(
        obstacles=[obstacle.text for obstacle in (*seen.obstacles(), *seen.unconfirmed())]
    )
    for node in cluster.nodes:
        state = seen.trouble(node) or ("leader" if seen.leads(node) else "ready")
        pid = seen.pids.get(node.name)
        health.add(node.name, node.role, node.area, state, pid=pid, address=node.api)
    health.warn_of_mismatches(mismatch.text for mismatch in seen.mismatches())
    for area in [None, *cluster.areas]:
        members = [node.name for node in cluster.replicas(area)]
        ready = {name: seen.statuses[name].store for name in members if name in seen.statuses}
        health.review_group(area, members, ready)
    for area in cluster.members:
        health.review_files(area, seen.group(area) or GetStatusResponse())
    coordinator = seen.group(None)
    health.review_votes(coordinator, [*filter(None, map(seen.group, cluster.members))])
    health.warn_of_links(seen.statuses.values(), coordinator=coordinator is not None)
    health.warn_of_expiries(each for status in seen.statuses.values() for each in status.expiries)
    if coordinator and coordinator.leader in seen.statuses:
        leader = cluster.endpoint().only(coordinator.leader)
        with suppress(UnavailableError), ControlRoom(leader, _PATIENCE_S) as room:
            health.warn_of_areas(room.health())
            if not any(seen.obstacles()):  # The answer may need an area.
                members = [] if health.obstacles else cluster.members
                health.review_grid(leader, {area: cluster.endpoint(area) for area in members})
            health.review_timetable(leader)
    return health


def of_remote(access: Access) -> Health:
    """Our own area in full. Of another, the coordinator sees only the replica that leads."""
    health, seen, overview = Health(), GetHealthResponse(), None
    try:
        with ControlRoom(access.endpoint(), _PATIENCE_S) as room:
            seen = room.health()
            _add_coordinators_view(health, seen, access)
            overview = room.overview() if seen.epoch else None
            if overview and overview.files_unconfirmed:
                health.obstacles.append(awaits_confirmation(None))
    except UnavailableError as error:
        health.obstacles.append(f"the coordinator cannot be reached: {error}")
    gateways = [
        _add_own_area(health, area, access.endpoint(area), coordinator=bool(seen.epoch))
        for area in access.areas
    ]
    health.review_votes(_votes_in(seen, overview.latest_version) if overview else None, gateways)
    if overview and not (health.obstacles and overview.latest_version):
        areas = [] if health.obstacles else access.areas
        try:
            health.review_grid(access.endpoint(), {area: access.endpoint(area) for area in areas})
        except UnavailableError as error:
            health.warnings.append(
                f"the grid could not be compared with the accepted ties: {error}"
            )
    if overview and overview.HasField("next_slot"):
        with suppress(UnavailableError):
            health.review_timetable(access.endpoint())
    return health


def _votes_in(seen: GetHealthResponse, latest_version: int) -> GetStatusResponse:
    """An area's operator may not ask for the coordinator's status."""
    return GetStatusResponse(
        standing_votes=[a.standing_vote for a in seen.areas if a.HasField("standing_vote")],
        absent_areas=[area.name for area in seen.areas if area.absent],
        latest_version=latest_version,
    )


def _add_coordinators_view(health: Health, seen: GetHealthResponse, access: Access) -> None:
    for replica in seen.replicas:
        state = replica.trouble or _REPLICA_STATES.get(replica.state, "unreachable")
        address = access.endpoint().addresses.get(replica.name)
        health.add(replica.name, "coordinator", None, state, address=address)
    health.warn_of_expiries(replica.expiry for replica in seen.replicas)
    voting = {r.name: r.store for r in seen.replicas if r.state not in _NOT_VOTING}
    health.review_group(None, [replica.name for replica in seen.replicas], voting)
    if not seen.epoch:
        health.obstacles.append("the coordinator has no leader")
        return
    for area in seen.areas:
        state = _AREA_STATES.get(area.state, "unknown")
        if area.name not in access.areas:
            health.add(area.name, "gateway", area.name, state)
            if area.certificate_expiring:
                health.warnings.append(f"a certificate of {area.name} expires within 30 days")
            if area.store_full:
                health.obstacles.append(stores.full(area.name))
            elif area.store_filling:
                health.warnings.append(stores.filling(area.name))
        if area.mismatch:
            health.obstacles.append(area.mismatch)
        elif area.state == _Area.STATE_NO_WORKER:
            health.obstacles.append(f"{area.name} has no worker")
        elif area.state == _Area.STATE_FILES_UNCONFIRMED:
            if area.name not in access.areas:  # Our own gateway knows better.
                health.obstacles.append(awaits_confirmation(area.name))
        elif area.state != _Area.STATE_ATTENDING:
            health.obstacles.append(f"{area.name} is {state} at the coordinator")
    health.warn_of_areas(seen)


def _add_own_area(
    health: Health, area: str, endpoint: Endpoint, *, coordinator: bool
) -> GetStatusResponse:
    def ask(name: str) -> GetStatusResponse | str:
        try:
            with Gateway(endpoint.only(name), _PATIENCE_S) as replica:
                return replica.status()
        except UnavailableError as error:
            return str(error).removeprefix(f"{name}: ")

    with ThreadPoolExecutor() as pool:
        replies = dict(zip(endpoint.addresses, pool.map(ask, endpoint.addresses), strict=True))
    ready = [reply for reply in replies.values() if not isinstance(reply, str)]
    health.warn_of_links(ready, coordinator=coordinator)
    health.warn_of_expiries(each for status in ready for each in status.expiries)
    health.warn_of_mismatches(text for status in ready for text in status.mismatches)
    health.review_group(area, replies, {status.node: status.store for status in ready})
    group = max(ready, key=lambda status: status.epoch, default=GetStatusResponse())
    for name, reply in replies.items():
        state = reply if isinstance(reply, str) else "leader" if name == group.leader else "ready"
        health.add(name, "gateway", area, state, address=endpoint.addresses[name])
    if group.files_unconfirmed:
        health.obstacles.append(awaits_confirmation(area))
    health.review_files(area, group)
    for worker in group.workers:
        health.add(worker, "worker", area, "ready")
    lack = f"{area} has no {'worker' if group.node else 'ready replica'}"
    if not group.workers and lack not in health.obstacles:
        health.obstacles.append(lack)
    return group
