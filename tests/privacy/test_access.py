"""Every call on every port of a real cluster is tried with every kind of certificate."""

import http.client
import importlib
import pkgutil
import ssl
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import psutil
import pytest
import tieline.v1
from tieline.client.protocol import HEADER, PROTOCOL, number_for
from tieline.operations.cluster import Cluster, Node, processes
from tieline.operations.party.party import Party

from tests.privacy import nodes
from tests.privacy.certificates import forge
from tests.waiting import PATIENCE_S

pytestmark = pytest.mark.xdist_group("access")  # They share one cluster.

IDENTITIES = [
    *(f"coordination/{role}" for role in ("coordinator", "dispatcher", "reader")),
    *(f"area/{a}/{role}" for a in ("north", "south") for role in ("gateway", "worker", "operator")),
]
GATEWAYS = {"area/north/gateway", "area/south/gateway"}
DISPATCHERS = {"coordination/dispatcher"}
READERS = {"coordination/dispatcher", "coordination/reader"}
OPERATORS = {"area/north/operator", "area/south/operator"}
VIEWERS = READERS | OPERATORS
SUBMITTERS = DISPATCHERS | OPERATORS  # test_operators_what_ifs.py has what an operator may submit.

# Who may make each call. The gateway that is tried is the north's.
AT_COORDINATOR = {
    "BorderService/Attend": GATEWAYS,
    "BorderService/Relay": GATEWAYS | {"coordination/coordinator"},
    "BorderService/Locate": GATEWAYS,
    "BorderService/Inquire": GATEWAYS,
    "BorderService/Review": GATEWAYS,
    "BorderService/ListReached": GATEWAYS,
    "CoordinatorService/LoadGrid": DISPATCHERS,
    "CoordinatorService/GetGrid": VIEWERS,
    "CoordinatorService/CheckInput": DISPATCHERS,
    "CoordinatorService/LoadScenario": DISPATCHERS,
    "CoordinatorService/DeleteScenario": DISPATCHERS,
    "CoordinatorService/RevokeStandingVote": DISPATCHERS,
    "CoordinatorService/ListScenarios": VIEWERS,
    "CoordinatorService/ChangeTieOutages": DISPATCHERS,
    "CoordinatorService/ListTieOutages": VIEWERS,
    "CoordinatorService/ConfirmFiles": DISPATCHERS,
    "CoordinatorService/SubmitRun": SUBMITTERS,
    "CoordinatorService/CancelRun": SUBMITTERS,
    "CoordinatorService/SetQuota": DISPATCHERS,
    "CoordinatorService/ListQuotas": VIEWERS,
    "CoordinatorService/SetTimetable": DISPATCHERS,
    "CoordinatorService/GetTimetable": VIEWERS,
    "CoordinatorService/GetRun": VIEWERS,
    "CoordinatorService/GetTrace": VIEWERS,
    "CoordinatorService/ListRuns": VIEWERS,
    "CoordinatorService/GetSchedule": READERS,
    "CoordinatorService/ListAudit": READERS,
    "CoordinatorService/GetStatus": READERS,
    "ControlRoomService/GetOverview": VIEWERS,
    "ControlRoomService/ListVersions": VIEWERS,
    "ControlRoomService/GetDetail": VIEWERS,
    "ControlRoomService/GetChanges": VIEWERS,
    "ControlRoomService/CreateLogin": VIEWERS,
    "ControlRoomService/GetHealth": VIEWERS | {"coordination/coordinator"},
    "ControlRoomService/GetReadiness": VIEWERS | {"coordination/coordinator"},
    "FolderService/LoadFolder": DISPATCHERS,
    "TrustService/ExchangeTrust": READERS,
    "TrustService/ExchangeCards": GATEWAYS,
}
AT_GATEWAY = {
    f"GatewayService/{method}": {"area/north/operator"}
    for method in (
        "LoadArea",
        "GetArea",
        "ListScenarios",
        "ConfirmFiles",
        "GetSchedule",
        "GetPlan",
        "AdoptPlan",
        "GetFailure",
        "GetBulletin",
        "GetReachedLimits",
        "AcceptTies",
        "CapWhatIfs",
        "GetAcceptance",
        "ListAnswered",
        "ListAudit",
        "Leave",
        "ForgetEpoch",
        "GetStatus",
    )
} | {
    f"WorkerService/{method}": {"area/north/worker"}
    for method in ("TakeJob", "GetInputs", "KeepJob", "FinishJob", "Probe")
}
AT_GATEWAY["ExplanationService/GetExplanation"] = {"area/north/operator"}
AT_GATEWAY["ExplanationService/TakeQuestion"] = {"area/north/worker"}
AT_GATEWAY["ExplanationService/AnswerQuestion"] = {"area/north/worker"}
AT_GATEWAY["FolderService/LoadFolder"] = {"area/north/operator"}
AT_GATEWAY["ControlRoomService/CreateLogin"] = {"area/north/operator"}
AT_GATEWAY["ControlRoomService/GetDetail"] = {"area/north/operator"}
AT_GATEWAY["ControlRoomService/ListVersions"] = {"area/north/operator"}
AT_GATEWAY["ControlRoomService/GetChanges"] = {"area/north/operator"}
AT_GATEWAY["ControlRoomService/GetHealth"] = {"area/north/operator", "area/north/gateway"}
AT_GATEWAY["TrustService/ExchangeTrust"] = {"area/north/operator", "area/north/worker"}
# What a library might serve unasked, and other spellings of a private call.
BACK_DOORS = [
    "/",
    "/debug/pprof/heap",
    "/debug/vars",
    "/metrics",
    "/etcdserverpb.KV/Range",
    "/v3/kv/range",
    "/raft",
    "/tieline/transfer",
    "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo",
    "/tieline.v1.BorderService/Inquire/../../tieline.v1.GatewayService/GetPlan",
    "/tieline.v1.WorkerService/KeepJob/%2e%2e/%2e%2e/tieline.v1.GatewayService/GetPlan",
    "//tieline.v1.GatewayService/GetPlan",
]
PEER_PATHS = [
    "/tieline/report",
    "/tieline/transfer",
    "/tieline/override",
    "/tieline/trust",
    "/tieline/position",
    "/tieline/take-over",
    "/raft",
    "/members",
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with nodes.founded(tmp_path_factory.mktemp("access")) as cluster:
        nodes.up(cluster)
        yield cluster


@pytest.fixture(scope="module")
def genuine(cluster: Cluster) -> dict[str, Path]:
    """A certificate for each identity, from its own organisation."""
    return {who: forge(authority_of(who, cluster), who, host=cluster.host) for who in IDENTITIES}


@pytest.fixture(scope="module")
def false(cluster: Cluster, genuine: dict[str, Path]) -> dict[str, Path | None]:
    """Certificates that must count for nothing, by what is wrong with each."""
    stranger = Party.found(cluster.folder / "stranger", None, [cluster.host]).folder / "ca"
    signers = [stranger, *(cluster.organisation(area) / "ca" for area in (None, "north", "south"))]
    middle, host = cluster.organisation("middle") / "ca", cluster.host
    forged: dict[str, Path | None] = {"none": None}
    for who in IDENTITIES:
        own = authority_of(who, cluster)
        forged |= {
            f"{who}, expired": forge(own, who, host=host, days_left=-1),
            f"{who}, not valid yet": forge(own, who, host=host, days_left=40),
            f"{who}, signed by a mere member": forge(genuine[who], who, host=host),
            f"{who}, as a second name": forge(middle, "area/middle/gateway", who, host=host),
            f"{who}, as a first name": forge(middle, who, "area/middle/gateway", host=host),
            f"{who}, by a path": forge(middle, f"area/middle/../../{who}", host=host),
        }
        for signer in set(signers) - {own}:
            forged[f"{who}, signed by {signer.parent.name}"] = forge(signer, who, host=host)
    return forged


def authority_of(identity: str, cluster: Cluster) -> Path:
    kind, name, *_ = identity.split("/")
    return cluster.organisation(name if kind == "area" else None) / "ca"


def procedures() -> set[str]:
    """From the descriptors, so that a new call cannot be forgotten."""
    names = (module.name for module in pkgutil.iter_modules(tieline.v1.__path__))
    modules = [importlib.import_module(f"tieline.v1.{n}") for n in names if n.endswith("_pb2")]
    services = [service for m in modules for service in m.DESCRIPTOR.services_by_name.values()]
    return {f"{service.name}/{method.name}" for service in services for method in service.methods}


def status(address: str | None, certificate: Path | None, path: str) -> int | None:
    """The HTTP status of an empty call, or None if the server breaks off the handshake."""
    # Any other number is turned away before its role is asked.
    number = number_for(path) if path.startswith("/tieline.v1.") else PROTOCOL
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE  # An intruder does not care.
    if certificate:
        tls.load_cert_chain(certificate.with_suffix(".pem"), certificate.with_suffix(".key"))
    with closing(
        http.client.HTTPSConnection(str(address), timeout=PATIENCE_S, context=tls)
    ) as call:
        call.connect()  # In TLS 1.3 the client's certificate is judged after this.
        try:
            headers = {"Content-Type": "application/json", HEADER: str(number)}
            call.request("POST", path, b"{}", headers)
            return call.getresponse().status
        except (ssl.SSLError, ConnectionError):
            return None


def admitted(address: str | None, certificates: dict[str, Path], path: str) -> set[str]:
    """Those whose call reaches its handler, whatever that then makes of it."""
    refusals = None, http.HTTPStatus.FORBIDDEN
    return {
        who for who, stem in certificates.items() if status(address, stem, path) not in refusals
    }


def replicas(cluster: Cluster) -> tuple[Node, Node]:
    return cluster.replicas(None)[0], cluster.replicas("north")[0]


def test_every_call_has_a_rule() -> None:
    assert procedures() == AT_COORDINATOR.keys() | AT_GATEWAY.keys()


def test_every_call_admits_its_own_roles_only(cluster: Cluster, genuine: dict[str, Path]) -> None:
    for node, rules in zip(replicas(cluster), (AT_COORDINATOR, AT_GATEWAY), strict=True):
        found = {call: admitted(node.api, genuine, f"/tieline.v1.{call}") for call in procedures()}
        assert {call: callers for call, callers in found.items() if callers} == rules


def test_the_api_has_no_back_door(cluster: Cluster, genuine: dict[str, Path]) -> None:
    for node in replicas(cluster):
        assert [path for path in BACK_DOORS if admitted(node.api, genuine, path)] == []


def test_the_peer_port_admits_its_own_group_only(
    cluster: Cluster, genuine: dict[str, Path]
) -> None:
    groups = "coordination/coordinator", "area/north/gateway"
    for node, group in zip(replicas(cluster), groups, strict=True):
        for path in PEER_PATHS:
            assert admitted(node.peer, genuine, path) == {group}, path


def test_a_false_certificate_gets_past_no_handshake(
    cluster: Cluster, false: dict[str, Path | None]
) -> None:
    for node in replicas(cluster):
        for address in (node.api, node.peer):
            assert [flaw for flaw, stem in false.items() if status(address, stem, "/")] == []


def test_no_call_is_served_without_tls(cluster: Cluster) -> None:
    for address in (address for node in replicas(cluster) for address in (node.api, node.peer)):
        with closing(http.client.HTTPConnection(str(address), timeout=PATIENCE_S)) as call:
            call.request("POST", "/tieline/report")
            assert b"HTTP request to an HTTPS server" in call.getresponse().readline()


def test_nothing_else_listens(cluster: Cluster) -> None:
    for name, process in processes.find(cluster.nodes).items():
        node = cluster.node(name)
        sockets = [s for p in (process, *process.children(True)) for s in p.net_connections("all")]
        # A listening Unix or UDP socket has an address of its own, and no peer.
        open_to_calls = [
            s for s in sockets if s.status == psutil.CONN_LISTEN or (s.laddr and not s.raddr)
        ]
        addresses = {":".join(map(str, socket.laddr)) for socket in open_to_calls}
        assert addresses == {node.api, node.peer, node.monitor, node.page} - {None}
