"""Lays a service over separate machines, and starts or kills each one's nodes. See README.md.

Getting the folder to the machines, and running a command on each, is left to the caller.
"""

import argparse
import itertools
import json
import subprocess
import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import asdict, dataclass
from pathlib import Path
from urllib.request import ProxyHandler, Request, build_opener

import psutil
from prometheus_client.parser import text_string_to_metric_families
from tieline.cli.options import solve_floors
from tieline.client import Access, Coordinator, UnavailableError
from tieline.operations.party.enrolment import monitor_at
from tieline.operations.party.party import Party, replica_name
from tieline.operations.programs import program
from tieline.v1.coordinator_pb2 import Run

FIRST_PORT = 9400
REPLICAS = 3
PATIENCE_S = 10.0
DEAD_S = 20.0  # before a killed leader is started again
_METRICS = "tieline", "process", "go_memstats"
_DIRECT = build_opener(ProxyHandler({}))


@dataclass(frozen=True)
class Node:
    """A replica uses `port` for its monitor, and the next two for its API and its peers."""

    name: str
    role: str
    area: str | None
    host: str
    port: int

    def folder(self, root: Path) -> Path:
        return root / "nodes" / self.name

    def get(self, root: Path, path: str) -> str:
        """Asks its monitor, or raises OSError."""
        token_file = party_folder(root, self.area) / "monitor.token"
        return ask_monitor(f"http://{self.host}:{self.port}{path}", token_file)

    def metrics(self, root: Path) -> dict[str, float]:
        """Each summed over its labels. There are none if the node does not answer."""
        sums: dict[str, float] = {}
        with suppress(OSError):
            lines = self.get(root, "/metrics").splitlines()
            ours = (n for n in lines if n.startswith(_METRICS) and "_bucket" not in n)
            for family in text_string_to_metric_families("\n".join(ours)):
                for sample in family.samples:
                    sums[sample.name] = sums.get(sample.name, 0) + sample.value
        return sums


def ask_monitor(url: str, token_file: Path) -> str:
    request = Request(url, headers={"Authorization": f"Bearer {token_file.read_text().strip()}"})
    with _DIRECT.open(request, timeout=PATIENCE_S) as response:
        return str(response.read().decode())


def party_folder(root: Path, area: str | None) -> Path:
    return root / "credentials" / (f"areas/{area}" if area else "coordination")


def read_nodes(root: Path) -> list[Node]:
    return [Node(**node) for node in json.loads((root / "nodes.json").read_bytes())]


def deal(arguments: argparse.Namespace, areas: list[str]) -> list[Node]:
    """Deals each role's nodes to its hosts in turn. No two nodes have a port in common."""
    nodes, ports = [], itertools.count(FIRST_PORT, 3)
    coordinators, gateways = map(itertools.cycle, (arguments.coordinators, arguments.gateways))
    for area, index in itertools.product([None, *areas], range(REPLICAS)):
        role, hosts = ("gateway", gateways) if area else ("coordinator", coordinators)
        nodes.append(Node(replica_name(area, index), role, area, next(hosts), next(ports)))
    each = arguments.workers_an_area or max(1, len(arguments.workers) // len(areas))
    workers = itertools.product(range(each), areas)
    for (index, area), host in zip(workers, itertools.cycle(arguments.workers)):
        nodes.append(Node(f"{area}-worker-{index}", "worker", area, host, next(ports)))
    return nodes


def lay_out(arguments: argparse.Namespace) -> None:
    """Does in one folder what docs/runbook.md has each party do by itself."""
    root, floors_s = arguments.folder, solve_floors(arguments.solve_floor)
    areas = json.loads((arguments.study / "grid.json").read_bytes())["areas"]
    nodes, parties = deal(arguments, areas), {}
    for area in [None, *areas]:
        replicas = [f"{n.host}:{n.port + 1}" for n in nodes if n.area == area][:REPLICAS]
        parties[area] = Party.found(party_folder(root, area), area, replicas)
    for area in areas:
        parties[None].admit(parties[area].card)
    for area in areas:
        parties[area].admit(parties[None].card)
    for node in nodes:
        settings: dict[str, object] = {"monitor": monitor_at(f":{node.port}")}
        if node.role == "worker":
            settings["solve_floor_s"] = floors_s.get(node.area or "", floors_s.get("", 0.0))
        parties[node.area].enrol(node.folder(root), node.role, node.name, **settings)
    (root / "nodes.json").write_text(json.dumps([asdict(node) for node in nodes]))


def start(arguments: argparse.Namespace) -> None:
    """Starts those of this host's nodes that are not running."""
    for node in own_nodes(arguments):
        launch(arguments.folder, node)


def stop(arguments: argparse.Namespace) -> None:
    """Kills this host's nodes."""
    for node in own_nodes(arguments):
        kill(arguments.folder, node)


def disturb(arguments: argparse.Namespace) -> None:
    """Kills replicas on this host during publishing runs. Run it on every host that has any."""
    root = arguments.folder
    replicas = [node for node in own_nodes(arguments) if node.role != "worker"]
    may_lead = [node for node in replicas if (node.area or node.role) in arguments.leaders]
    absent = [node for node in replicas if node.area in arguments.absent]
    if not may_lead + absent:
        return

    def strike(victims: list[Node], run: Run) -> None:
        for node in victims:
            kill(root, node)
            print(json.dumps({"at": time.time(), "killed": node.name, "run": run.id}), flush=True)

    for number, run in enumerate(itertools.islice(publishing_runs(root), 1 + arguments.updates)):
        if number == 1:  # The cold run has given the area its standing vote.
            strike(absent, run)
        if number % arguments.every == 0:
            due_s = run.submitted.ToNanoseconds() / 1e9 + arguments.after
            # Looking first, or we might kill the successor of one that another host has killed.
            time.sleep(max(0, due_s - 1 - time.time()))
            leaders = [node for node in may_lead if node.metrics(root).get("tieline_leader")]
            time.sleep(max(0, due_s - time.time()))
            strike(leaders, run)
            time.sleep(DEAD_S)
            for node in leaders:
                launch(root, node)
        if number == arguments.updates and absent:
            with Coordinator(Access.open(root).endpoint()) as coordinator:
                coordinator.follow(run, lambda _: None)
            for node in absent:
                launch(root, node)


def publishing_runs(root: Path) -> Iterator[Run]:
    """Each, soon after it has been submitted."""
    seen = set()
    with Coordinator(Access.open(root).endpoint()) as coordinator:
        while True:
            with suppress(UnavailableError):
                for run in reversed(coordinator.runs(10)):
                    if not run.request.what_if and run.id not in seen:
                        seen.add(run.id)
                        yield run
            time.sleep(1)


def own_nodes(arguments: argparse.Namespace) -> list[Node]:
    return [node for node in read_nodes(arguments.folder) if node.host == arguments.host]


def launch(root: Path, node: Node) -> None:
    """Starts it in the background, unless it runs. A replica's first start founds its store."""
    if process_of(root, node):
        return
    folder = node.folder(root)
    config, log = folder / "node.json", folder / "node.log"
    command = [program("tielined"), Path("serve"), config]
    if node.role == "worker":
        command = [program("tieline"), Path("worker"), config]
    elif not log.exists():
        subprocess.run([program("tielined"), "init", config], check=True)
    with log.open("ab") as output:
        process = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=True
        )
    (folder / "node.pid").write_text(str(process.pid))


def kill(root: Path, node: Node) -> None:
    with suppress(psutil.NoSuchProcess):
        if process := process_of(root, node):
            process.kill()


def process_of(root: Path, node: Node) -> psutil.Process | None:
    with suppress(psutil.NoSuchProcess, FileNotFoundError):
        process = psutil.Process(int((node.folder(root) / "node.pid").read_text()))
        if str(node.folder(root) / "node.json") in process.cmdline():  # or the pid was reused
            return process
    return None


def add_options(parser: argparse.ArgumentParser) -> None:
    commands, added = parser.add_subparsers(required=True), {}
    for command in (lay_out, start, stop, disturb):
        own = commands.add_parser(command.__name__.replace("_", "-"), help=command.__doc__)
        own.set_defaults(command=command)
        own.add_argument("folder", type=lambda text: Path(text).resolve())
        if command is not lay_out:
            own.add_argument("host", help="this machine, as it was named to lay-out")
        added[command] = own.add_argument
    add = added[lay_out]
    add("study", type=Path)
    for role in ("coordinators", "gateways", "workers"):
        add(f"--{role}", nargs="+", required=True, metavar="HOST")
    add("--workers-an-area", type=int, metavar="N", help="by default, one on each host")
    add("--solve-floor", action="append", default=[], metavar="[AREA=]SECONDS")
    add = added[disturb]
    add("--leaders", nargs="+", default=[], metavar="GROUP", help="`coordinator`, or an area")
    add("--after", type=float, default=30, metavar="SECONDS", help="into a run, the leaders die")
    add("--every", type=int, default=3, metavar="N", help="in the cold run, and each Nth update")
    add("--updates", type=int, default=0, metavar="N", help="as for `at-scale`")
    add("--absent", action="append", default=[], metavar="AREA", help="is dead during the updates")


def main(arguments: argparse.Namespace) -> None:
    arguments.command(arguments)


if __name__ == "__main__":
    add_options(own_parser := argparse.ArgumentParser(description=__doc__))
    main(own_parser.parse_args())
