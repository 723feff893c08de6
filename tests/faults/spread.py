"""Lay out a fault run's cluster for separate machines, dealing its nodes to them in turn.

`tieline up` makes the files. This moves the replicas, and enrols every node again.
"""

import argparse
import itertools
import json
import shutil
import subprocess
from pathlib import Path
from typing import Any

from tieline.operations.party.cards import read_signatures
from tieline.operations.party.party import CARD, Party

FIRST_PORT = 7400


def read(path: Path) -> Any:
    return json.loads(path.read_text())


def write(path: Path, document: Any) -> None:
    path.write_text(json.dumps(document, indent=2))


def found_locally(folder: Path, seed: int) -> None:
    study, cluster = folder / "study", folder / "cluster"
    shape = ["--areas=3", "--ties=4", "--generators=6:10", "--periods=8", f"--seed={seed}"]
    subprocess.run(["tieline", "generate", study, *shape], check=True)
    try:
        subprocess.run(["tieline", "up", study, "--dir", cluster, "--workers=2"], check=True)
    finally:
        subprocess.run(["tieline", "down", "--dir", cluster], check=True)


def send_card(sender: Party, receiver: Party) -> None:
    receiver.admit(sender.card, read_signatures(sender.folder / CARD))


def spread(cluster: Path, hosts: list[str], data_root: Path) -> None:
    nodes = read(cluster / "cluster.json")["nodes"]
    nodes.sort(key=lambda node: node["role"] == "worker")
    parties = {
        area: Party(cluster / "credentials" / (f"areas/{area}" if area else "coordination"))
        for area in {node["area"] for node in nodes}
    }
    ports = itertools.count(FIRST_PORT, 2)
    for node, host in zip(nodes, itertools.cycle(hosts)):
        with (cluster / f"{host}.nodes").open("a") as listing:
            print(node["name"], file=listing)
        if node["role"] != "worker":
            node["address"] = f"{host}:{next(ports)}"
            parties[node["area"]].move(node["name"], node["address"])
    for area in parties.keys() - {None}:
        send_card(parties[area], parties[None])
    for area in parties.keys() - {None}:
        send_card(parties[None], parties[area])
    for node in nodes:
        shutil.rmtree(folder := Path(node["config"]).parent)
        settings: dict[str, Any] = {}
        if node["address"]:
            settings["data_dir"] = str(data_root / node["name"])
        if node["role"] == "coordinator":
            settings["limits"] = {"improve_for_s": 3}  # As on one machine.
        parties[node["area"]].enrol(folder, node["role"], node["name"], **settings)
    write(cluster / "cluster.json", {"nodes": nodes})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="to create, and copy to every machine")
    parser.add_argument("hosts", nargs="+", help="the names of at least three machines")
    parser.add_argument("--data-root", type=Path, default=Path("/var/lib/tieline"))
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    found_locally(args.folder, args.seed)
    spread(args.folder / "cluster", args.hosts, args.data_root)


if __name__ == "__main__":
    main()
