"""Making a new cluster's folder: certificates, configuration files and empty stores."""

import os
import secrets
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path

from tieline.client import BadRequestError, UnavailableError
from tieline.cluster import files, processes
from tieline.cluster.authority import Authority
from tieline.cluster.layout import Cluster, Node, Settings

# A connection to any loopback address comes from this one, and etcd checks its peers' origin.
_LOOPBACK = "127.0.0.1"


def found(folder: Path, settings: Settings, areas: list[str], solvers: dict[str, str]) -> Cluster:
    """Writes all that the nodes need, and starts none of them. `solvers` are areas' own."""
    cluster = Cluster(folder.resolve(), settings, areas, _own_address())
    # The settings take their real name last, so an interrupted founding is known by this one.
    unfinished = folder / "settings.json.unfinished"
    for made in (folder / "nodes", folder / "credentials"):
        if unfinished.exists():
            shutil.rmtree(made, ignore_errors=True)
        if made.exists():
            raise BadRequestError(f"--dir: {made} is in the way, and belongs to no cluster")
    files.write_json(unfinished, {"up": asdict(settings), "areas": areas, "host": cluster.host})
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda area: _issue_certificates(cluster, area), [None, *areas]))
        list(pool.map(lambda node: _prepare(cluster, node, solvers), cluster.nodes))
    for access in (cluster.access(), *map(cluster.access_of, [None, *areas])):
        access.write()
    unfinished.rename(folder / "settings.json")
    return cluster


def _own_address() -> str:
    """One of the 16 million loopback addresses.

    With an address to itself a cluster need not look for free ports, race another cluster for
    them, or hold them while a node is down.
    """
    return "127." + ".".join(str(1 + secrets.randbelow(254)) for _ in range(3))


def _issue_certificates(cluster: Cluster, area: str | None) -> None:
    authority, folder = Authority(area), cluster.organisation(area)
    authority.save(folder / "ca")
    files.write(folder / "monitor.token", secrets.token_hex().encode(), mode=0o600)
    for role in ["operator"] if area else ["dispatcher", "reader"]:
        authority.issue(folder / role, role, "local")
    for node in cluster.nodes:
        if node.area == area:
            hosts = (cluster.host, _LOOPBACK) if node.api else ()
            authority.issue(node.folder / "node", node.role, node.name, hosts)


def _prepare(cluster: Cluster, node: Node, solvers: dict[str, str]) -> None:
    node.data_dir.mkdir(mode=0o700)
    if node.role == "worker":
        files.write_json(node.config, _worker_config(cluster, node, solvers))
        return
    files.write_json(node.config, _replica_config(cluster, node))
    command = [str(processes.program("tielined")), "init", str(node.config)]
    done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    if done.returncode:
        raise UnavailableError(f"{node.name} could not be founded: {done.stderr.strip()}")


def _replica_config(cluster: Cluster, node: Node) -> dict[str, object]:
    trusted = [node.area] if node.area else cluster.areas
    config: dict[str, object] = {
        "name": node.name,
        "role": node.role,
        "data_dir": node.data_dir.name,
        "listen": {"api": node.api, "peer": node.peer},
        "monitor": _monitor_config(cluster, node),
        "members": [
            {"name": member.name, "api": member.api, "peer": member.peer}
            for member in cluster.replicas(node.area)
        ],
        "tls": {
            "cert": "node.pem",
            "key": "node.key",
            "coordination_ca": _authority_path(cluster, node, None),
            "area_cas": {area: _authority_path(cluster, node, area) for area in trusted},
        },
    }
    if node.area:
        config |= {"area": node.area, "coordinator": [r.api for r in cluster.replicas(None)]}
    return config


def _worker_config(cluster: Cluster, node: Node, solvers: dict[str, str]) -> dict[str, object]:
    floors_s = cluster.settings.solve_floor_s
    return {
        "gateways": [replica.api for replica in cluster.replicas(node.area)],
        "tls": {
            "cert": "node.pem",
            "key": "node.key",
            "ca": _authority_path(cluster, node, node.area),
        },
        "monitor": _monitor_config(cluster, node),
        "solver": solvers.get(node.area or "", cluster.settings.solver),
        "solve_floor_s": floors_s.get(node.area or "", floors_s.get("", 0.0)),
    }


def _monitor_config(cluster: Cluster, node: Node) -> dict[str, object]:
    token_file = cluster.organisation(node.area) / "monitor.token"
    return {"listen": node.monitor, "token_file": os.path.relpath(token_file, node.folder)}


def _authority_path(cluster: Cluster, node: Node, area: str | None) -> str:
    return os.path.relpath(cluster.organisation(area) / "ca.pem", node.folder)
