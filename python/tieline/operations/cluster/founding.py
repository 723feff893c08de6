"""Making a new cluster's folder: what docs/runbook.md has each party do, done for all."""

import json
import secrets
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, replace
from pathlib import Path

from tieline.client import BadRequestError, UnavailableError
from tieline.common import files
from tieline.operations.cluster.layout import Cluster, Node, Settings
from tieline.operations.party.enrolment import monitor_at
from tieline.operations.party.party import Party
from tieline.operations.programs import program

# Nobody is there to renew a local cluster's certificates.
_DAYS = 3650


def found(folder: Path, settings: Settings, areas: list[str], solvers: dict[str, str]) -> Cluster:
    """Writes all that the nodes need, and starts none of them. `solvers` are areas' own."""
    cluster = Cluster(folder.resolve(), settings, areas, _own_address())
    # The settings take their real name last, so an interrupted founding is known by this one.
    unfinished = folder / "settings.json.unfinished"
    for file in ("cluster.json", "loaded.json"):
        _check_absent(folder / file)
    for made in (folder / "nodes", folder / "credentials"):
        if unfinished.exists():
            shutil.rmtree(made, ignore_errors=True)
        _check_absent(made)
    _save(cluster, unfinished)
    coordination = _found_party(cluster, None)
    _found_areas(cluster, areas, solvers)
    _enrol(cluster, coordination, None, "")
    files.rename(unfinished, "settings.json")
    return cluster


def extend(old: Cluster, areas: list[str], solvers: dict[str, str]) -> Cluster:
    """Founds more areas, whether or not the others are running, and starts none of their nodes."""
    cluster = replace(old, areas=[*old.areas, *areas])
    coordination = Party(cluster.organisation(None))
    # Only what an interrupted attempt has left may be deleted, so each names its areas first.
    unfinished = cluster.folder / "areas.unfinished"
    begun = set(json.loads(unfinished.read_bytes()) if unfinished.exists() else ())
    for area in sorted({*areas} - begun):
        for made in _folders_of(cluster, area):
            _check_absent(made)
    files.write_json(unfinished, sorted({*begun, *areas}))
    for area in areas:
        for made in _folders_of(cluster, area):
            shutil.rmtree(made, ignore_errors=True)
        if coordination.trust.partner(area):
            coordination.expel(area)
    _found_areas(cluster, areas, solvers)
    for replica in cluster.replicas(None):
        coordination.trust.write(replica.folder)
    _save(cluster, cluster.folder / "settings.json")
    files.write_json(unfinished, sorted(begun - {*areas}))
    return cluster


def _folders_of(cluster: Cluster, area: str) -> list[Path]:
    return [cluster.organisation(area), *(n.folder for n in cluster.nodes if n.area == area)]


def _check_absent(path: Path) -> None:
    if path.exists():
        raise BadRequestError(f"--dir: {path} already exists, but belongs to no cluster")


def _save(cluster: Cluster, path: Path) -> None:
    settings = {"up": asdict(cluster.settings), "areas": cluster.areas, "host": cluster.host}
    files.write_json(path, settings)


def _own_address() -> str:
    """One of the 16 million loopback addresses.

    With an address to itself a cluster need not look for free ports, race another cluster for
    them, or hold them while a node is down.
    """
    return "127." + ".".join(str(1 + secrets.randbelow(254)) for _ in range(3))


def _found_areas(cluster: Cluster, areas: list[str], solvers: dict[str, str]) -> None:
    """Founds their parties, exchanges cards with the coordination service, and enrols nodes."""
    coordination = Party(cluster.organisation(None))
    parties = {area: _found_party(cluster, area) for area in areas}
    for party in parties.values():
        coordination.admit(party.card)
    for party in parties.values():
        party.admit(coordination.card)

    def enrol(area: str) -> None:
        _enrol(cluster, parties[area], area, solvers.get(area, ""))

    with ThreadPoolExecutor() as pool:
        list(pool.map(enrol, areas))


def _found_party(cluster: Cluster, area: str | None) -> Party:
    addresses = [str(replica.api) for replica in cluster.replicas(area)]
    return Party.found(cluster.organisation(area), area, addresses, _DAYS)


def _enrol(cluster: Cluster, party: Party, area: str | None, solver: str) -> None:
    for node in cluster.nodes:
        if node.area == area:
            party.enrol(
                node.folder, node.role, node.name, _DAYS, **_settings(cluster, node, solver)
            )
            node.data_dir.mkdir(mode=0o700)
            if node.role != "worker":
                _initialise(node)


def _settings(cluster: Cluster, node: Node, solver: str) -> dict[str, object]:
    settings: dict[str, object] = {"monitor": monitor_at(str(node.monitor))}
    if node.page:
        settings["page"] = {"listen": node.page, "url": f"http://{node.page}"}
    if node.role == "coordinator" and cluster.settings.improve_for_s is not None:
        settings["limits"] = {"improve_for_s": cluster.settings.improve_for_s}
    if node.role != "worker":
        return settings
    floors_s = cluster.settings.solve_floor_s
    floor_s = floors_s.get(node.area or "", floors_s.get("", 0.0))
    if not solver and {node.area, "all"} & set(cluster.settings.bids_only):
        solver = "bids-only"
    if {node.area, "all"} & set(cluster.settings.twin):
        settings["twin"] = True
    if program := cluster.settings.programs.get(node.area or ""):
        return settings | {"program": program, "solve_floor_s": floor_s}
    return settings | {"solver": solver or cluster.settings.solver, "solve_floor_s": floor_s}


def _initialise(node: Node) -> None:
    command = [str(program("tielined")), "init", str(node.config)]
    done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    if done.returncode:
        raise UnavailableError(f"{node.name} could not be founded: {done.stderr.strip()}")
