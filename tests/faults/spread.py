"""Lay out a fault run's study and cluster for separate machines.

Each kind of node is dealt in turn to its hosts. No node is started.
"""

import argparse
import itertools
import json
import subprocess
from collections import defaultdict
from pathlib import Path
from typing import Any

from tieline.operations.party.party import Party, replica_name

FIRST_PORT = 7400
# The coordinator admits this area, although it is in no grid. The harness attacks with its keys.
STRANGER = "stranger"

Document = dict[str, Any]


def read(path: Path) -> Any:
    return json.loads(path.read_text())


def write(path: Path, document: Any) -> None:
    path.write_text(json.dumps(document, indent=2))


def generate(study: Path, args: argparse.Namespace) -> list[str]:
    small = ["--areas=3", "--ties=4", "--generators=6:10", "--periods=8"]
    shape = ["--reactances"] if args.full_size else small
    subprocess.run(["tieline", "generate", study, *shape, f"--seed={args.seed}"], check=True)
    grid = read(study / "grid.json")
    if args.full_size:
        make_holdable(study, grid)
        if not args.all_reactances:
            keep_one_loop(study, grid)
        write(study / "grid.json", grid)
    if args.standing_votes:
        for area in grid["areas"][:-1]:
            file = study / f"areas/{area}.json"
            write(file, read(file) | {"standing_vote": True})
    return list(grid["areas"])


def ends(tie: Document) -> set[str]:
    return {tie["from"], tie["to"]}


def make_holdable(study: Path, grid: Document) -> None:
    """The last area can be held only if it carries no loop flows and keeps its file."""
    area = grid["areas"][-1]
    for tie in grid["ties"].values():
        if area in ends(tie):
            tie.pop("reactance", None)
    for patch in study.glob(f"scenarios/*/areas/{area}.json"):
        patch.unlink()


def keep_one_loop(study: Path, grid: Document) -> None:
    """A run needs several times the rounds if all AC ties have reactances, so only a triangle does.

    It is the one with the most networks, because only those have market flows.
    """
    ties = [tie for tie in grid["ties"].values() if "reactance" in tie]
    networks = {area for area in grid["areas"] if "network" in read(study / f"areas/{area}.json")}
    triangles = [
        set(three)
        for three in itertools.combinations(grid["areas"], 3)
        if len({frozenset(ends(tie)) for tie in ties if ends(tie) <= set(three)}) == 3
    ]
    if not triangles:
        raise SystemExit("this study has no triangle of AC ties: give another --seed")
    loop = max(triangles, key=lambda three: len(three & networks))
    for tie in ties:
        if not ends(tie) <= loop:
            del tie["reactance"]


def found_parties(
    cluster: Path, areas: list[str], args: argparse.Namespace
) -> dict[str | None, Party]:
    ports = itertools.count(FIRST_PORT, 2)
    coordinator_hosts = itertools.cycle(args.coordinator_hosts or args.hosts)
    gateway_hosts = itertools.cycle(args.hosts)
    parties: dict[str | None, Party] = {}
    for area in [None, *areas, STRANGER]:
        hosts = itertools.islice(gateway_hosts if area else coordinator_hosts, 3)
        folder = cluster / "credentials" / (f"areas/{area}" if area else "coordination")
        parties[area] = Party.found(folder, area, [f"{host}:{next(ports)}" for host in hosts])
        if area:
            parties[None].admit(parties[area].card)
    for area in [*areas, STRANGER]:
        parties[area].admit(parties[None].card)
    return parties


def replicas(area: str | None, party: Party, args: argparse.Namespace) -> list[Document]:
    nodes = []
    for replica in party.trust.own.replicas:
        settings: Document = {"data_dir": str(args.data_root / replica.name)}
        if not area and not args.full_size:
            settings["limits"] = {"improve_for_s": 3}  # As on one machine.
        node = {"name": replica.name, "role": "gateway" if area else "coordinator", "area": area}
        place = {"address": replica.api, "host": replica.api.rpartition(":")[0]}
        nodes.append(node | place | {"data_dir": settings["data_dir"], "settings": settings})
    return nodes


def workers(areas: list[str], args: argparse.Namespace) -> list[Document]:
    """The first area is the slow one, and has one more, so that more of its calls can be open.

    The last one's share a host, so that a single fault can take them all.
    """
    nodes, hosts = [], itertools.cycle(args.worker_hosts or args.hosts)
    for area in areas:
        floor_s, host = args.slow_area if area == areas[0] else 0, ""
        for index in range(args.workers + bool(floor_s)):
            host = host if host and args.full_size and area == areas[-1] else next(hosts)
            node = {"name": f"{area}-worker-{index}", "role": "worker", "area": area, "host": host}
            nodes.append(node | {"settings": {"solve_floor_s": floor_s}})
    return nodes


def spread(cluster: Path, areas: list[str], args: argparse.Namespace) -> None:
    parties = found_parties(cluster, areas, args)
    nodes = [node for area in [None, *areas] for node in replicas(area, parties[area], args)]
    nodes += workers(areas, args)
    names = defaultdict(list)
    for node in nodes:
        name, folder = node["name"], Path("nodes", node["name"])
        parties[node["area"]].enrol(cluster / folder, node["role"], name, **node.pop("settings"))
        node |= {"config": str(folder / "node.json"), "log": str(folder / "node.log")}
        names[node["host"]].append(name)
    parties[STRANGER].enrol(cluster / STRANGER, "gateway", replica_name(STRANGER, 0))
    for host, own in names.items():
        (cluster / f"{host}.nodes").write_text("\n".join(own) + "\n")
    write(cluster / "cluster.json", {"nodes": nodes})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    option = parser.add_argument
    option("folder", type=Path, help="to create, and copy to every machine")
    option("hosts", nargs="+", help="the names of at least three machines")
    option("--coordinator-hosts", nargs=3, help="if its replicas have machines of their own")
    option("--worker-hosts", nargs="+", help="if the workers have machines of their own")
    option("--workers", type=int, default=2, help="in each area")
    option("--data-root", type=Path, default=Path("/var/lib/tieline"))
    option("--seed", type=int, default=1)
    option("--standing-votes", action="store_true", help="from every area but the last")
    option("--full-size", action="store_true", help="twelve areas, with a loop of reactances")
    option("--all-reactances", action="store_true", help="on every AC tie but the last area's")
    option("--slow-area", type=float, default=0, metavar="SECONDS", help="for each of its calls")
    args = parser.parse_args()
    spread(args.folder / "cluster", generate(args.folder / "study", args), args)


if __name__ == "__main__":
    main()
