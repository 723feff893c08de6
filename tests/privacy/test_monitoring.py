"""Probes, metrics and logs of a real cluster, and who may read them."""

import http.client
import json
import shutil
import socket
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, suppress
from datetime import timedelta
from functools import partial
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families
from tieline.client import ControlRoom, Coordinator
from tieline.operations.cluster import Cluster, Node, processes
from tieline.v1.control_room_pb2 import GetHealthResponse

from tests.cluster.rig import BASIN, NORTH, PERIODS, Rig, tieline, write_json
from tests.privacy import nodes
from tests.waiting import PATIENCE_S, eventually

pytestmark = pytest.mark.xdist_group("monitoring")  # They share one cluster.


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    with Rig(tmp_path_factory.mktemp("monitoring"), 1, "--replicas", 1).running() as rig:
        rig.commit()
        yield rig


@pytest.fixture(scope="module")
def cluster(rig: Rig) -> Cluster:
    return Cluster.open(rig.folder)


def get(node: Node, path: str, token: str = "") -> tuple[int, str]:
    with closing(http.client.HTTPConnection(str(node.monitor), timeout=PATIENCE_S)) as call:
        call.request("GET", path, headers={"Authorization": f"Bearer {token}"})
        response = call.getresponse()
        return response.status, response.read().decode()


def healthy(node: Node) -> bool:
    with suppress(ConnectionError):
        return get(node, "/healthz")[0] == 200
    return False


def token_of(cluster: Cluster, area: str | None) -> str:
    return (cluster.organisation(area) / "monitor.token").read_text()


def totals(cluster: Cluster, name: str, **labels: str) -> dict[str, float]:
    """A node's metrics, each summed over the series that have these labels."""
    node, found = cluster.node(name), dict[str, float]()
    _, text = get(node, "/metrics", token_of(cluster, node.area))
    for family in text_string_to_metric_families(text):
        for sample in family.samples:
            if labels.items() <= sample.labels.items():
                found[sample.name] = found.get(sample.name, 0) + sample.value
    return found


def test_metrics_go_only_to_the_nodes_own_organisation(cluster: Cluster) -> None:
    tokens = {area: token_of(cluster, area) for area in (None, NORTH, BASIN)} | {"nobody": ""}
    for node in cluster.nodes:
        served = [who for who, token in tokens.items() if get(node, "/metrics", token)[0] == 200]
        assert served == [node.area], node.name


def test_the_monitor_port_has_no_back_door(cluster: Cluster) -> None:
    for node in cluster.nodes:
        for path in ("/", "/debug/pprof/heap", "/debug/vars", "/tieline.v1.GatewayService/GetPlan"):
            assert get(node, path, token_of(cluster, node.area))[0] == 404, (node.name, path)


def test_the_coordinator_measures_nothing_inside_an_area(cluster: Cluster) -> None:
    flags = {"attending": 1, "can_answer": 1, "relayed": 0, "held": 0, "absent": 0}
    about_north = {f"tieline_area_{name}": value for name, value in flags.items()}
    eventually(lambda: totals(cluster, "coordinator-0", area=NORTH) == about_north)
    assert not [
        name for name in totals(cluster, "coordinator-0") if "job" in name or "worker" in name
    ]


def test_every_role_counts_the_run(rig: Rig, cluster: Cluster) -> None:
    before = totals(cluster, f"{NORTH}-worker-0", fate="done")["tieline_job_seconds_count"]
    run = rig.run().json()
    jobs = totals(cluster, f"{NORTH}-worker-0", fate="done")["tieline_job_seconds_count"]
    assert jobs > before
    eventually(lambda: totals(cluster, f"{NORTH}-gateway-0")["tieline_workers"] == 1)
    eventually(lambda: totals(cluster, "coordinator-0")["tieline_latest_version"] == run["version"])
    committed = totals(cluster, "coordinator-0", outcome="committed")
    assert committed["tieline_run_seconds_count"] == run["version"]


def test_a_cancelled_run_counts_as_refused(rig: Rig, cluster: Cluster) -> None:
    def refusals() -> float:
        counted = totals(cluster, "coordinator-0", kind="publishing", outcome="refused")
        return counted["tieline_run_seconds_count"]

    before = refusals()
    with rig.paused(f"{BASIN}-worker-0"), Coordinator(cluster.endpoint()) as coordinator:
        run = coordinator.submit(timedelta(minutes=5))
        coordinator.cancel(run.id)
        coordinator.cancel(run.id)
    assert refusals() == before + 1


def test_load_shedding_is_shown_to_its_own_operator_only(rig: Rig, cluster: Cluster) -> None:
    demand = json.loads((rig.study / f"areas/{BASIN}.json").read_bytes())["demand"]
    patch = {"demand": [*demand[:-1], 1e5], "shedding_price": 2000}
    write_json(rig.study / f"scenarios/dark/areas/{BASIN}.json", patch)
    run = rig.run("--scenario", "dark", "--out", out := rig.new_result())
    rig.assert_valid(out, "dark")
    peak_mw = json.loads((out / f"dispatch/{BASIN}.json").read_bytes())["shed_mw"][-1]
    words = f"LOAD SHEDDING of up to {peak_mw:,.2f} MW in period {PERIODS - 1}"
    assert f"{BASIN}: {words}" in run.stderr
    assert "shed" not in run.stdout.lower()

    for party in (BASIN, NORTH, None):
        keys = rig.folder / "credentials" / (f"areas/{party}" if party else "coordination")
        for command in (["follow"], ["answered"], ["report", "--no-alone"])[: 3 if party else 1]:
            done = tieline(*command, "--dir", keys)
            assert (done.status, words in done.stdout + done.stderr) == (0, party == BASIN)
    logged = [node.name for node in cluster.nodes if "sheds load" in node.log.read_text()]
    assert logged == [f"{BASIN}-gateway-0"]

    def measured_mw(area: str) -> float | None:
        return totals(cluster, f"{area}-gateway-0").get("tieline_shed_mw")

    eventually(lambda: (measured_mw(BASIN), measured_mw(NORTH)) == (peak_mw, 0))
    rig.commit()
    eventually(lambda: measured_mw(BASIN) == 0)


def assert_logs_json_lines(node: Node) -> None:
    lines = [json.loads(line) for line in node.log.read_text().split("\n")[:-1]]
    assert lines
    assert all({"time", "level", "msg"} <= line.keys() for line in lines)


def test_logs_are_json_lines(cluster: Cluster) -> None:
    for node in cluster.nodes:
        assert_logs_json_lines(node)


@pytest.mark.parametrize("name", ["coordinator-0", f"{NORTH}-worker-0"])
def test_strangers_cannot_use_up_a_nodes_files(cluster: Cluster, name: str) -> None:
    node, strangers = cluster.node(name), 200
    process = eventually(lambda: processes.find([node]).get(name))
    eventually(lambda: healthy(node))
    host, _, port = str(node.monitor).rpartition(":")
    files = process.num_fds()
    with ExitStack() as stack, suppress(TimeoutError, ConnectionError):
        for _ in range(strangers):
            stranger = stack.enter_context(socket.create_connection((host, int(port)), 3))
            stranger.sendall(b"GET /healthz HTTP/1.1\r\n")
            time.sleep(0.002)  # for the node to accept it
            assert process.num_fds() < files + strangers / 2
    eventually(lambda: healthy(node))
    assert_logs_json_lines(node)  # although they have hung up


def test_a_worker_without_a_gateway_is_healthy_and_not_ready(rig: Rig, cluster: Cluster) -> None:
    eventually(lambda: all(get(node, "/readyz")[0] == 200 for node in cluster.nodes))
    worker = cluster.node(f"{NORTH}-worker-0")
    with rig.paused(f"{NORTH}-gateway-0"):
        eventually(lambda: get(worker, "/readyz")[0] == 503)
        assert get(worker, "/healthz")[0] == 200
    eventually(lambda: get(worker, "/readyz")[0] == 200)


def test_an_area_without_a_worker_shows_in_metrics_and_status(rig: Rig, cluster: Cluster) -> None:
    def attends_and_can_answer() -> tuple[float, float]:
        seen = totals(cluster, "coordinator-0", area=NORTH)
        return seen["tieline_area_attending"], seen["tieline_area_can_answer"]

    def says_so(keys: Path) -> bool:
        done = tieline("status", "--dir", keys, "--json")
        return done.status == 4 and f"{NORTH} has no worker" in done.json(4)["obstacles"]

    with rig.paused(f"{NORTH}-worker-0"):
        eventually(lambda: attends_and_can_answer() == (1, 0))
        eventually(
            lambda: not totals(cluster, f"{NORTH}-gateway-0", to="workers")["tieline_link_up"]
        )
        for keys in (cluster.folder, cluster.organisation(None), cluster.organisation(BASIN)):
            eventually(partial(says_so, keys))
    eventually(lambda: attends_and_can_answer() == (1, 1))


def test_an_area_that_is_silent_does_not_attend(rig: Rig, cluster: Cluster) -> None:
    """Its stream stays open meanwhile, as it does when the link is cut."""
    with rig.paused(f"{NORTH}-gateway-0"), ControlRoom(cluster.endpoint()) as room:
        silent = NORTH, GetHealthResponse.Area.STATE_SILENT
        eventually(lambda: silent in [(area.name, area.state) for area in room.health().areas])
        assert totals(cluster, "coordinator-0", area=NORTH)["tieline_area_attending"] == 0
    eventually(lambda: rig("status").status == 0)


def test_a_replica_without_its_state_is_healthy_and_not_ready(tmp_path: Path) -> None:
    with Rig(tmp_path, 1, "--replicas", 1).running() as own:
        replica = Cluster.open(own.folder).node(f"{BASIN}-gateway-0")
        nodes.stop(replica)
        shutil.rmtree(replica.data_dir)
        processes.start(replica)
        eventually(lambda: healthy(replica))
        status, reason = get(replica, "/readyz")
    assert (status, "is waiting" in reason) == (503, True)
